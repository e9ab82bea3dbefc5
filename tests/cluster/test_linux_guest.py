"""Debian's kernel as an NVMe/TCP host with native multipath. Run with `-s` to see the measured stalls.

VDARRAY_GUEST_KERNEL  a kernel metapackage that replaces the one that each test names
"""

import contextlib
import json
import os
import pathlib
import re

import pytest

from attached_guest import HOST_NAME, HOST_NQN, AttachedGuest, create_granted_volumes, register_guest
from guest_image import LINUX_6_1, LINUX_6_12, build_guest_image
from harness import CONTROLLERS, GIB, KIB, REPOSITORY, wait_until
from linux_guest import get_gateway_address

pytestmark = pytest.mark.usefixtures("isolated_network")


@pytest.fixture(scope="module")
def image(request, tmp_path_factory):
    """Module scope makes the download precede isolated_network."""
    return build_guest_image(tmp_path_factory.mktemp("guest"), os.environ.get("VDARRAY_GUEST_KERNEL", request.param))


@pytest.fixture
def guest(image, cluster):
    register_guest(cluster)
    with AttachedGuest(image, cluster) as attached_guest:
        yield attached_guest


def run_nvme_json(guest, arguments):
    return json.loads(guest.run_command(f"nvme {arguments} --output-format=json"))


def check_identification(guest, cluster, device):
    ports = [str(cluster.get_node(name)["nvme_port"]) for name in CONTROLLERS]
    discovery = run_nvme_json(guest, f"discover -t tcp -a {get_gateway_address(0)} -s {ports[0]} -q {HOST_NQN}")
    assert [record["trsvcid"] for record in discovery["records"]] == ports

    (subsystem,) = run_nvme_json(guest, f"list-subsys {device}")[0]["Subsystems"]
    assert [path["State"] for path in subsystem["Paths"]] == ["live", "live"]
    controllers = [run_nvme_json(guest, f"id-ctrl /dev/nvme{index}") for index in (0, 1)]
    assert controllers[0].pop("cntlid") != controllers[1].pop("cntlid")
    assert controllers[0] == controllers[1]
    assert (controllers[0]["subnqn"], controllers[0]["vwc"]) == (subsystem["NQN"], 0)

    namespace = run_nvme_json(guest, f"id-ns {device}")
    assert (namespace["nsze"] * 512, (namespace["nawupf"] + 1) * 512) == (GIB, 64 * KIB)
    assert namespace["nuse"] < namespace["nsze"]
    assert run_nvme_json(guest, "smart-log /dev/nvme0")["temperature"] == 298
    guest.run_command("for id in 1 2 4 5 7 10 11; do nvme get-feature /dev/nvme0 --feature-id=$id || exit; done")
    groups = [run_nvme_json(guest, f"ana-log /dev/nvme{index}")["ANA DESC LIST "] for index in (0, 1)]
    states = [group["state"] for group in groups[0] + groups[1] if group["grpid"] == namespace["anagrpid"]]
    assert sorted(states) == ["non-optimized", "optimized"]


def check_snapshot_and_rollback(guest, cluster, device):
    """Returns the device that replaces `device`."""
    guest.run_command(f"mkfs.ext4 -q {device} && mount -t ext4 {device} /mnt && echo old >/mnt/file && umount /mnt")
    cluster.run_cli("snapshot", "create", "old", "data")
    guest.run_command(f"mount -t ext4 {device} /mnt && echo new >/mnt/file && umount /mnt")
    cluster.run_cli("host", "grant", HOST_NAME, "data@old")
    snapshot_device = guest.wait_for_device("data@old")
    assert guest.run_command(f"blockdev --getro {snapshot_device}") == "1"

    def read_file(source):
        return guest.run_command(f"mount -t ext4 -o ro {source} /mnt && cat /mnt/file && umount /mnt")

    assert (read_file(snapshot_device), read_file(device)) == ("old", "new")
    cluster.run_cli("volume", "rollback", "data@old", "--force")
    device = guest.wait_for_device("data")
    assert read_file(device) == "old"
    cluster.run_cli("snapshot", "delete", "data@old", "--force")
    wait_until(lambda: guest.run_command("echo /dev/nvme*n*") == device, "the snapshot has disappeared")
    return device


@pytest.mark.parametrize("image", [LINUX_6_1], indirect=True)
def test_identification_verified_io_and_catalog_changes(cluster, guest):
    create_granted_volumes(cluster, "data")
    cluster.create_volumes("later")
    guest.connect_paths(extra_options="--hdr-digest --data-digest")
    device = guest.wait_for_device("data")
    assert guest.run_command("ls /dev/nvme*n*").split() == [device]
    guest.wait_until_owner_is_optimized("data")
    check_identification(guest, cluster, device)

    guest.run_command(
        f"fio --name=verify --filename={device} --direct=1 --ioengine=libaio --iodepth=32 --rw=randwrite "
        "--bsrange=512-2m --size=32m --verify=crc32c --verify_state_save=0"
    )
    guest.run_command(f"blkdiscard --force --length 16M {device} && blkdiscard -f -z -o 16M -l 16M {device}")
    assert not any(cluster.read_volume("data", 32 * KIB * KIB))
    device = check_snapshot_and_rollback(guest, cluster, device)

    cluster.run_cli("volume", "resize", "data", "--size", "2GiB")
    wait_until(lambda: int(guest.run_command(f"blockdev --getsize64 {device}")) == 2 * GIB, "the device has grown")
    cluster.run_cli("host", "grant", HOST_NAME, "later")
    guest.wait_for_device("later")
    cluster.run_cli("host", "revoke", HOST_NAME, "later")
    wait_until(lambda: not guest.find_paths("later"), "the revoked volume has disappeared")
    guest.run_command("nvme disconnect-all")
    guest.assert_no_io_errors()


@contextlib.contextmanager
def run_ext4_workload(guest, device):
    guest.run_command(f"mkfs.ext4 -q {device} && mount -t ext4 -o discard {device} /mnt")
    iteration = "rm -rf /mnt/lib; cp -r /opt/usr/lib /mnt; sync -f /mnt; sleep 0.5"
    guest.run_command(f"(set -e; until [ -e /tmp/stop ]; do {iteration}; done) & ext4_pid=$!")
    yield
    guest.run_command(f"touch /tmp/stop && wait $ext4_pid && umount /mnt && e2fsck -fn {device}")
    guest.run_command(f"mount -t ext4 {device} /mnt && diff -r --no-dereference /opt/usr/lib /mnt/lib")


@contextlib.contextmanager
def run_block_workload(guest, devices):
    """Yields a function that waits for progress, and returns the longest stall since its last call."""
    source = pathlib.Path(__file__).with_name("guest_workload.py").read_text()
    guest.run_command(f"cat >/tmp/workload.py <<'END'\n{source}END")
    guest.run_command("mkfifo /tmp/requests /tmp/reports")
    guest.run_command(f"python3 /tmp/workload.py {' '.join(devices)} </tmp/requests >/tmp/reports & workload_pid=$!")
    guest.run_command("exec 3>/tmp/requests 4</tmp/reports")
    yield lambda: float(guest.run_command("(echo report >&3) && read -r seconds <&4 && echo $seconds"))
    guest.run_command("(echo stop >&3) && wait $workload_pid")


@contextlib.contextmanager
def kill_controller(cluster, index):
    cluster.kill_nodes(CONTROLLERS[index])
    yield
    cluster.start_node(CONTROLLERS[index])


@contextlib.contextmanager
def freeze_controller(cluster, index):
    cluster.pause_nodes(CONTROLLERS[index])
    yield
    cluster.resume_nodes(CONTROLLERS[index])


# With its default keep-alive timeout of 5 s, Linux 6.1 holds the I/O of a silent path for up to 2.5 such timeouts and
# two timer roundings of 1 s, whatever the target does; see journal/host-failover-timeouts.md.
@pytest.mark.parametrize(
    "image, use_default_timeouts, stall_limit, silence_limit",
    [
        pytest.param(LINUX_6_1, False, 5, 5, id="recommended"),
        pytest.param(LINUX_6_1, True, 10, 15, id="default-6.1"),
        pytest.param(LINUX_6_12, True, 10, 10, id="default-6.12"),
    ],
    indirect=["image"],
    scope="module",
)
def test_controller_failures_cause_no_errors_and_bounded_stalls(
    cluster, guest, use_default_timeouts, stall_limit, silence_limit
):
    names = ["block-0", "block-1", "ext4"]
    create_granted_volumes(cluster, *names)
    assert {cluster.list_volumes()[name]["owner"] for name in names[:2]} == set(CONTROLLERS)
    guest.connect_paths(use_default_timeouts)
    *block_devices, ext4_device = map(guest.wait_for_device, names)
    faults = [
        ("kill", 0, kill_controller(cluster, 0)),
        ("freeze", 1, freeze_controller(cluster, 1)),
        ("silent link", 0, guest.hold_link(0)),
    ]
    stalls = {}
    with run_ext4_workload(guest, ext4_device), run_block_workload(guest, block_devices) as measure_stall:
        stalls["no fault"] = measure_stall()
        for name, controller, fault in faults:
            with fault:
                guest.wait_for_path_state(controller, is_live=False)
                stalls[name] = measure_stall()
            guest.wait_for_path_state(controller, is_live=True)
            cluster.wait_until_healthy()
            wait_until(lambda: len({volume["owner"] for volume in cluster.list_volumes().values()}) == 2, "failback")
            for volume_name in names:
                guest.wait_until_owner_is_optimized(volume_name)
            stalls[f"return after {name}"] = measure_stall()
    print("longest stalls in seconds:", {name: round(seconds, 2) for name, seconds in stalls.items()})
    guest.assert_no_io_errors()
    for name, seconds in stalls.items():
        assert seconds < (silence_limit if name in ["freeze", "silent link"] else stall_limit), stalls


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="see journal/host-failover-timeouts.md")
@pytest.mark.parametrize("image", [LINUX_6_1], indirect=True)
def test_default_timeouts_leave_a_silent_controller_within_10_seconds(cluster, guest):
    names = ["block-0", "block-1"]
    create_granted_volumes(cluster, *names)
    guest.connect_paths(use_default_timeouts=True)
    with run_block_workload(guest, [guest.wait_for_device(name) for name in names]) as measure_stall:
        measure_stall()
        with freeze_controller(cluster, 1):
            guest.wait_for_path_state(1, is_live=False)
            stall_seconds = measure_stall()
    guest.assert_no_io_errors()
    if stall_seconds >= 10:
        pytest.fail(f"stall_seconds={stall_seconds}, expected under 10")


@pytest.mark.parametrize("image", [LINUX_6_1], indirect=True)
def test_documented_set_up_gets_both_paths_after_a_boot_without_one_controller(cluster, guest):
    create_granted_volumes(cluster, "data")
    cluster.kill_nodes("controller-1")
    manual = (REPOSITORY / "docs/installation.md").read_text().replace("\\\n", " ")
    manual = manual.replace("$$", "$")  # As systemd does.
    command = re.search(r"^ExecStart=(.*)", manual, re.MULTILINE).group(1).replace(":payments", ":vdarray")
    guest.run_command(f"echo {HOST_NQN} >/etc/nvme/hostnqn")
    for index in (0, 1):
        port = str(cluster.get_node(index)["nvme_port"])
        instance = command.replace("%i", get_gateway_address(index)).replace("4420", port)
        guest.run_command(f"(({instance}; touch /tmp/finished-{index}) </dev/null >/dev/null 2>&1 &)")
    wait_until(lambda: len(guest.find_paths("data")) == 1, "the first path is connected")

    cluster.start_node("controller-1")
    guest.wait_for_device("data")
    wait_until(lambda: guest.run_command("ls /tmp").count("finished") == 2, "both commands end")
    cluster.wait_for_status(lambda status: not status["problems"], "status has no warning")

    guest.run_command("nvme disconnect-all")
    guest.run_command(re.search(r"nvme connect .*?(?=--keep-alive-tmo)", instance).group())
    assert f"{HOST_NAME} have no path to controller-0" in cluster.get_cli_error("controller", "drain", "controller-1")
    assert cluster.get_status()["slow_failover_hosts"] == [HOST_NAME]
