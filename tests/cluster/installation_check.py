"""Follows the README and the installation page. `make installation-test` runs this; `make test` does not.

The commands come from the pages' code blocks, and what the pages say in prose is done here. One Debian guest with
systemd has the addresses of all 16 nodes, and is also the database host.
"""

import contextlib
import re
import textwrap

import pytest

from debian_image import SHARE_PATH, USER, build_debian_image
from harness import BINARY, CONTROLLERS, DRIVES, REPOSITORY, run_command, wait_until
from linux_guest import LinuxGuest, enter_network_namespace

INSTALLATION_PAGE = "docs/installation.md"
EXAMPLE_CONFIG = (REPOSITORY / "packaging/vdarray.example.toml").read_text()
UNITS = [f"vdarray-drive@{name}" for name in DRIVES] + [f"vdarray-controller@{name}" for name in CONTROLLERS]
COMMAND_TIMEOUT_SECONDS = 900
NETWORK_FILES = {
    "/etc/systemd/network/array.netdev": "[NetDev]\nName=array\nKind=dummy\n",
    "/etc/systemd/network/array.network": "[Match]\nName=array\n[Network]\n"
    + "".join(f"Address={address}/16\n" for address in re.findall(r'host = "(10\.\S+)"', EXAMPLE_CONFIG)),
    "/etc/systemd/system/bucket.service": "[Service]\nExecStart=vdarray object-store --port=9000 "
    "--data-directory=/var/lib/bucket\n[Install]\nWantedBy=multi-user.target\n",
}
# Small nodes that tolerate software emulation.
CONFIG_EDITS = {
    "endpoint = .*": 'endpoint = "http://127.0.0.1:9000"',
    "allow_unauthenticated = .*": "allow_unauthenticated = true",  # The guest's kernel lacks DH-HMAC-CHAP.
    r"\[controller\]": "[controller]\\nworker_count = 1\\nbackground_thread_count = 1",
    "(write_buffer_size|map_cache_size|device_size) = .*": r'\1 = "64MiB"',
    "data_capacity = .*": 'data_capacity = "256MiB"',
    r"\[array\]": '[array]\\nshard_count = 4\\nheartbeat_interval = "500ms"\\nfailure_timeout = "5s"',
    r'"(drive-(0[1-9]|1[0-2]))"(.*)"/srv/log/log"(.*)"/srv/data"': r'"\1"\3"/srv/log/\1"\4"/srv/data/\1"',
    r'("drive-13".*)"/srv/log/log"(.*)"/srv/data"': r'\1"/dev/vdarray-log"\2"/srv/data/drive-13"',
}


def read_code_blocks(page, heading):
    """Returns the shell code blocks of the section of `page` whose heading starts with `heading`."""
    text = (REPOSITORY / page).read_text()
    [section] = [section for section in re.split(r"^##+ ", text, flags=re.MULTILINE) if section.startswith(heading)]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def build_package(output_directory, release):
    config_path = BINARY.parent / "CPackConfig.cmake"
    definition = f"CPACK_DEBIAN_PACKAGE_RELEASE={release}"
    run_command("cpack", "--config", config_path, "-B", output_directory, "-D", definition)
    [package] = output_directory.glob("vdarray_*.deb")
    return package


class Server(LinuxGuest):
    def run_script(self, script):
        """Runs `script` in a login shell of the administrator, and stops at the first failure."""
        print(textwrap.indent(script.strip(), "$ "))
        self.run_command(f"cat >/run/script <<'END_OF_SCRIPT'\n{script}\nEND_OF_SCRIPT")
        return self.run_command(f"runuser --login {USER} --command 'bash -e /run/script'")

    def get_properties(self, name, units=UNITS):
        return self.run_command(f"systemctl show --value --property={name} {' '.join(units)}").split()

    def wait_until_healthy(self):
        self.run_script("sudo vdarray status --wait-until-healthy 5m")

    def find_device(self):
        """Returns the link in /dev/disk/by-id to the first volume."""
        command = "ls /dev/disk/by-id/nvme-eui.*0000000000000001 2>/dev/null || true"
        return wait_until(lambda: self.run_command(command), "the volume has a device", interval=1)

    def verify_volume(self):
        self.run_command(f"mount {self.find_device()} /media && cmp /root/sample /media/sample && umount /media")


@contextlib.contextmanager
def boot_server(image):
    with enter_network_namespace(), Server(image, image.disk_directory.parent / "console.log",
                                           COMMAND_TIMEOUT_SECONDS) as server:
        try:
            yield server
        except AssertionError:
            print(server.run_command("journalctl --no-pager --lines=100 --unit='vdarray*' --unit='nvmf*'"))
            raise
        server.shut_down()


def install_package(server):
    [_, install] = read_code_blocks(INSTALLATION_PAGE, "2.")
    server.run_script(f"cp {SHARE_PATH}/1/vdarray_*.deb .\n{install}")
    assert not server.run_command("systemctl list-units --all --no-legend 'vdarray*'")


def write_configuration(server):
    create, check, install, install_key = read_code_blocks(INSTALLATION_PAGE, "3.")
    edits = "".join(f"sed -Ei 's#{pattern}#{text}#' vdarray.toml\n" for pattern, text in CONFIG_EDITS.items())
    server.run_script(f"mkdir setup; cd setup\n{create}{edits}{check}{install}{install_key}")
    assert not server.run_command(f"find /home/{USER}/setup /etc/vdarray -type f ! -name '*.toml' -perm /o=r")
    server.run_command("systemctl enable --now bucket")


def start_drives(server, image_disks):
    mount, start, claim_device = read_code_blocks(INSTALLATION_PAGE, "4.")
    server.run_script(mount.replace("LOG_DEVICE", image_disks["log"]).replace("LOCAL_DISK", image_disks["data"]))
    server.run_script(claim_device.replace("DISK_ID", "raw-log"))
    for name in DRIVES:
        script = start.replace("drive-00", name)
        wait_until(lambda: "opened log device" in server.run_script(script), f"{name} has started", interval=1)


def create_array(server):
    [script] = read_code_blocks(INSTALLATION_PAGE, "5.")
    create, start, wait = script.splitlines()
    server.run_script("\n".join([create, *(start.replace("controller-0", name) for name in CONTROLLERS), wait]))
    assert re.search(r"^Encryption +on, with key", server.run_script("sudo vdarray status"), re.MULTILINE)


def attach_volumes(server):
    prepare, grant, persist = read_code_blocks(INSTALLATION_PAGE, "6.")
    nqn = server.run_script(prepare).splitlines()[-1]
    output = server.run_script(re.sub(".*add-secret.*\n", "", grant).replace("NQN", nqn))
    server.run_script("\n".join(f"sudo {line}" for line in re.findall("^nvme connect .*", output, re.MULTILINE)))
    server.run_script(persist)
    device = server.find_device()
    assert server.run_command("nvme list-subsys").count(" live") == 2
    server.run_command(f"mkfs.ext4 -q -E nodiscard -T largefile4 {device} 1G && mount {device} /media")
    server.run_command("head -c 16M /dev/urandom | tee /root/sample >/media/sample && umount /media")
    server.verify_volume()


def check_sandbox(server):
    for pid in server.get_properties("MainPID", [UNITS[0], UNITS[-1]]):
        assert server.run_command(f"stat --format=%U /proc/{pid}") == "vdarray"
        assert "[io_uring]" in server.run_command(f"ls -l /proc/{pid}/fd")
        assert re.search(r"Max locked memory +unlimited", server.run_command(f"cat /proc/{pid}/limits"))
        assert re.search(r"NoNewPrivs:\s+1", server.run_command(f"cat /proc/{pid}/status"))
        server.run_command(f"! touch /proc/{pid}/root/etc/vdarray/vdarray.toml")
    assert not server.run_command("find /srv/log /srv/data -mindepth 1 -perm /go=rwx")


def check_restart_after_crash(server):
    units = [UNITS[0], UNITS[-3], UNITS[-1]]
    server.run_command(f"systemctl kill --signal=KILL {' '.join(units)}")
    wait_until(lambda: server.get_properties("NRestarts", units) == ["1"] * 3, "systemd restarts the nodes", interval=1)
    server.wait_until_healthy()
    server.verify_volume()


def check_stop(server):
    server.run_command(f"systemctl stop {UNITS[1]}")
    assert server.get_properties("ActiveState", [UNITS[1]]) == ["inactive"]
    wait_until(lambda: "degraded" in server.run_script("sudo vdarray status"), "status reports the drive", interval=1)
    server.run_command(f"systemctl start {UNITS[1]}")
    server.wait_until_healthy()


def check_upgrade(server):
    old_pids = server.get_properties("MainPID")
    server.run_script(f"sudo apt-get install {SHARE_PATH}/2/vdarray_*.deb")
    assert server.run_command("dpkg-query --show vdarray").endswith("-2")
    assert server.get_properties("MainPID") == old_pids
    server.run_command(f"adduser {USER} vdarray")
    [restart] = read_code_blocks("docs/upgrades.md", "Rolling upgrade")
    server.run_script('ssh() { shift; "$@"; }\n' + restart)
    programs = [server.run_command(f"readlink /proc/{pid}/exe") for pid in server.get_properties("MainPID")]
    assert set(programs) == {"/usr/bin/vdarray"}
    server.run_script(read_code_blocks("docs/upgrades.md", "Finalizing")[0])
    server.verify_volume()


def check_removal(server):
    # The administrator wrote the database host's unit, so the package must not remove it.
    server.run_command("find /etc/systemd -name 'vdarray-path@*' -delete && nvme disconnect-all")
    pids = server.get_properties("MainPID")
    server.run_script("sudo apt-get remove vdarray")
    assert not set(pids) & set(server.run_command("ls /proc").split())
    server.run_script("sudo apt-get purge vdarray")
    assert not server.run_command("find /etc/systemd /usr /var/lib -name 'vdarray*' ! -path '/var/lib/dpkg/*'")
    server.run_command("test -s /etc/vdarray/array.secret && test -s /srv/log/log")


@pytest.fixture
def image(tmp_path):
    package = build_package(tmp_path / "package", release=1)
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").stdout.strip()
    image = build_debian_image(tmp_path, [dependencies, "nvme-cli"], NETWORK_FILES)
    package.parent.rename(image.share_directory / "1")
    build_package(image.share_directory / "2", release=2)
    return image


def test_the_manual_installs_maintains_and_removes_an_array(image):
    disks = {name: image.add_disk(name, "2G") for name in ["log", "data", "raw-log"]}
    with boot_server(image) as server:
        install_package(server)
        write_configuration(server)
        start_drives(server, disks)
        create_array(server)
        attach_volumes(server)
        check_sandbox(server)
        check_restart_after_crash(server)
        check_stop(server)
    with boot_server(image) as server:
        server.wait_until_healthy()
        wait_until(lambda: server.run_command("nvme list-subsys").count(" live") == 2, "two paths are live", interval=1)
        server.verify_volume()
        assert server.run_command("cat /sys/class/nvme/nvme*/kato").split() == ["1", "1"]
        check_upgrade(server)
        check_removal(server)


def test_the_readme_works_on_a_clone_which_installs_elsewhere(isolated_network, make_cluster, tmp_path):
    """The clone has the last commit, and not the working tree."""
    clone, prefix = tmp_path / "clone", tmp_path / "prefix"
    run_command("git", "clone", REPOSITORY.as_uri(), clone)
    start, explore = read_code_blocks("README.md", "Try it")[:2]
    try:
        run_command("bash", "-ec", start + explore, cwd=clone, timeout=3600)
        run_command("cmake", "--install", "build/release", "--prefix", prefix, cwd=clone)
    finally:
        run_command("make", "clean", cwd=clone)
    run_command(clone / "scripts/run_demo.sh", prefix / "bin/vdarray", make_cluster().directory, cwd="/")
