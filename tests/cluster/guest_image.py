"""Builds a bootable guest from Debian's kernel package, without installing anything on the host."""

import dataclasses
import fcntl
import lzma
import pathlib
import re
import shutil
import tempfile

from harness import REPOSITORY, run_command

CACHE_DIRECTORY = REPOSITORY / "build/guest"
LINUX_6_1, LINUX_6_12 = "linux-image-amd64", "linux-image-6.12-amd64"
MODULES = ["virtio_pci", "virtio_net", "9pnet_virtio", "9p", "crc32c_generic", "nvme_tcp", "ext4", "nbd"]
# The guest takes all other programs and libraries from the host's /usr.
NVME_PACKAGES = ["nvme-cli", "libnvme1", "libjson-c5", "libdbus-1-3"]
KERNEL_OPTIONS = "console=ttyS0 panic=-1 mitigations=off cryptomgr.notests"


def make_share_arguments(tag, directory):
    """Returns the QEMU arguments that let the guest mount `directory` read-only, as the 9p file system `tag`."""
    return ["-virtfs", f"local,path={directory},mount_tag={tag},security_model=none,readonly=on,multidevs=remap"]


@dataclasses.dataclass(frozen=True)
class GuestImage:
    kernel_path: pathlib.Path
    initramfs_path: pathlib.Path
    package_directory: pathlib.Path  # The guest's /opt.

    def make_boot_arguments(self):
        arguments = ["-m", "1G", "-smp", "2", "-kernel", self.kernel_path, "-initrd", self.initramfs_path]
        arguments += ["-append", KERNEL_OPTIONS]
        return arguments + make_share_arguments("usr", "/usr") + make_share_arguments("opt", self.package_directory)


def unpack_packages(packages):
    """Returns a directory with the files of `packages`, which are downloaded unless it already exists."""
    directory = CACHE_DIRECTORY / "+".join(packages)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(CACHE_DIRECTORY / "lock", "w") as lock, tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY) as downloads:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if directory.exists():
            return directory
        run_command("apt-get", "download", *packages, cwd=downloads, timeout=600)
        unpacked_directory = pathlib.Path(downloads, "unpacked")
        for archive in pathlib.Path(downloads).glob("*.deb"):
            run_command("dpkg-deb", "--extract", archive, unpacked_directory)
        unpacked_directory.rename(directory)
    return directory


def find_kernel_package(metapackage):
    dependencies = run_command("apt-cache", "depends", metapackage).stdout
    return re.search(r"Depends: (linux-image-\S+)", dependencies).group(1)


def read_modules(kernel_directory, names):
    """Returns the contents of these modules and their dependencies by name, each after its dependencies."""
    paths = {path.name.partition(".")[0].replace("-", "_"): path for path in kernel_directory.rglob("*.ko*")}
    modules = {}

    def visit_module(name):
        if name in modules or name not in paths:  # A module without a file is built into the kernel.
            return
        contents = paths[name].read_bytes()
        if paths[name].suffix == ".xz":
            contents = lzma.decompress(contents)
        for dependency in re.search(rb"\0depends=([^\0]*)", contents).group(1).decode().split(","):
            visit_module(dependency.replace("-", "_"))
        modules[name] = contents

    for name in names:
        visit_module(name)
    return modules


def build_guest_image(output_directory, kernel=LINUX_6_1, extra_packages=(), extra_modules=(), extra_directory=None):
    """The guest has a copy of extra_directory as /extra."""
    kernel_directory = unpack_packages([find_kernel_package(kernel), "busybox-static"])
    root = output_directory / "initramfs"
    (root / "modules").mkdir(parents=True)
    for index, (name, contents) in enumerate(read_modules(kernel_directory, [*MODULES, *extra_modules]).items()):
        (root / "modules" / f"{index:02}-{name}.ko").write_bytes(contents)
    shutil.copy(kernel_directory / "bin/busybox", root)
    shutil.copy(pathlib.Path(__file__).with_name("guest_init.sh"), root / "init")
    if extra_directory:
        shutil.copytree(extra_directory, root / "extra")
    (root / "init").chmod(0o755)
    root.chmod(0o755)
    initramfs_path = output_directory / "initramfs.cpio"
    run_command("sh", "-c", 'find . | ./busybox cpio -o -H newc >"$0"', initramfs_path, cwd=root)
    kernel_path = next(kernel_directory.glob("boot/vmlinuz-*"))
    return GuestImage(kernel_path, initramfs_path, unpack_packages([*NVME_PACKAGES, *extra_packages]))
