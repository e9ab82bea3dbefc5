"""A Debian 12 system with systemd as PID 1, for LinuxGuest. Building it needs root."""

import dataclasses
import pathlib
import shutil

from guest_image import CACHE_DIRECTORY, KERNEL_OPTIONS, make_share_arguments
from harness import run_command

ROOT_DIRECTORY = CACHE_DIRECTORY / "debian"
BASE_PACKAGES = ["ca-certificates", "dbus", "e2fsprogs", "kmod", "linux-image-amd64", "sudo", "systemd-sysv", "udev"]
USER = "administrator"  # Has sudo, and is in no system group.
SHARE_PATH = "/mnt/share"
BOOTSTRAP_TIMEOUT_SECONDS = 1200
SHELL_UNIT = """
[Unit]
After=multi-user.target
[Service]
ExecStart=sh -c "stty raw -echo; echo ready; exec dash /dev/ttyS1"
TTYPath=/dev/ttyS1
StandardInput=tty
KillSignal=SIGKILL
[Install]
WantedBy=multi-user.target
"""


@dataclasses.dataclass(frozen=True)
class DebianImage:
    """The disks keep their contents from one boot to the next."""

    disk_directory: pathlib.Path  # File NAME is the guest's /dev/disk/by-id/virtio-NAME.
    share_directory: pathlib.Path  # The guest's SHARE_PATH.

    def make_boot_arguments(self):
        arguments = ["-m", "4G", "-smp", "4", "-append", f"{KERNEL_OPTIONS} root=LABEL=root rw quiet"]
        arguments += ["-kernel", ROOT_DIRECTORY / "vmlinuz", "-initrd", ROOT_DIRECTORY / "initrd.img"]
        for disk in sorted(self.disk_directory.iterdir()):
            arguments += ["-drive", f"file={disk},format=raw,if=none,id={disk.name}"]
            arguments += ["-device", f"virtio-blk-pci,drive={disk.name},serial={disk.name}"]
        return arguments + make_share_arguments("share", self.share_directory)

    def add_disk(self, name, size):
        run_command("truncate", f"--size={size}", self.disk_directory / name)
        return f"/dev/disk/by-id/virtio-{name}"


def run_in_root(root, *arguments):
    run_command("chroot", root, *arguments, timeout=BOOTSTRAP_TIMEOUT_SECONDS)


def bootstrap_root():
    if ROOT_DIRECTORY.exists():
        return
    root = ROOT_DIRECTORY.with_suffix(".partial")
    root.mkdir(parents=True, exist_ok=True)
    options = ["--variant=minbase", "--include=" + ",".join(BASE_PACKAGES)]
    run_command("debootstrap", *options, "bookworm", root, timeout=BOOTSTRAP_TIMEOUT_SECONDS)
    run_in_root(root, "useradd", "--create-home", "--shell=/bin/bash", USER)
    run_in_root(root, "apt-get", "clean")
    root.rename(ROOT_DIRECTORY)


def build_debian_image(output_directory, apt_dependencies, files):
    """The guest has no route to a mirror, so its apt cache holds `apt_dependencies`, which are not installed.

    `files` maps paths in the guest to their contents.
    """
    bootstrap_root()
    run_in_root(ROOT_DIRECTORY, "apt-get", "update")
    run_in_root(ROOT_DIRECTORY, "apt-get", "satisfy", "--yes", "--download-only", *apt_dependencies)
    root = output_directory / "root"
    run_command("cp", "--archive", ROOT_DIRECTORY, root)
    base_files = {
        "/etc/apt/apt.conf.d/90unattended": 'APT::Get::Assume-Yes "true";\nAcquire::Retries "0";\n',
        "/etc/fstab": f"share {SHARE_PATH} 9p ro,trans=virtio,msize=512000\n",
        "/etc/hostname": "localhost\n",
        "/etc/hosts": "127.0.0.1 localhost\n",
        "/etc/sudoers.d/administrator": f"{USER} ALL=NOPASSWD: ALL\n",
        "/etc/systemd/system/test-shell.service": SHELL_UNIT,
    }
    for path, contents in (base_files | files).items():
        (root / path.lstrip("/")).write_text(contents)
    run_in_root(root, "systemctl", "enable", "test-shell", "systemd-networkd")

    image = DebianImage(output_directory / "disks", output_directory / "share")
    image.disk_directory.mkdir()
    image.share_directory.mkdir()
    run_command("mkfs.ext4", "-q", "-L", "root", "-d", root, image.disk_directory / "root", "2G")
    shutil.rmtree(root)
    return image
