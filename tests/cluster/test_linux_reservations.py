"""Two Linux guests fence each other with NVMe reservations. Both have the same /etc/nvme/hostid, as clones do."""

import concurrent.futures
import contextlib
import json
import shlex

import pytest

from attached_guest import AttachedGuest
from guest_image import LINUX_6_1, LINUX_6_12, build_guest_image
from harness import CONTROLLERS

# The requests of <linux/pr.h> as Python expressions. PR_WRITE_EXCLUSIVE is 1.
REGISTER = '0x401870c8, struct.pack("QQII", {}, {}, 0, 0)'
RESERVE = '0x401070c9, struct.pack("QII", {}, 1, 0)'
RELEASE = '0x401070ca, struct.pack("QII", {}, 1, 0)'
PREEMPT_AND_ABORT = '0x401870cc, struct.pack("QQII", {}, {}, 1, 0)'


@pytest.fixture(scope="module")
def images(tmp_path_factory):
    """Module scope makes the download precede isolated_network."""
    return [build_guest_image(tmp_path_factory.mktemp("guest"), kernel) for kernel in (LINUX_6_1, LINUX_6_12)]


def run_ioctl(guest, device, request):
    program = f'import fcntl, os, struct; fcntl.ioctl(os.open("{device}", os.O_RDWR), {request}, False)'
    guest.run_command(f"/usr/bin/python3 -S -c {shlex.quote(program)}")


def try_write(guest, device, text):
    command = f"echo {text} | dd of={device} bs=4096 count=1 conv=sync oflag=direct status=none && echo ok || true"
    return guest.run_command(command) == "ok"


def read_text(guest, device):
    return guest.run_command(f"dd if={device} bs=4096 count=1 iflag=direct status=none | head -n 1")


def test_linux_hosts_fence_each_other_across_a_takeover(images, isolated_network, cluster):
    cluster.create_volumes("data")
    names = ["old", "new"]
    for name in names:
        cluster.run_cli("host", "add", name, "--nqn", f"nqn.2027-01.test:{name}")
        cluster.run_cli("host", "grant", name, "data")
    with contextlib.ExitStack() as stack:
        old, new = (stack.enter_context(AttachedGuest(image, cluster, name)) for image, name in zip(images, names))

        def attach_and_register(guest, key):
            guest.connect_paths()
            device = guest.wait_for_device("data")
            run_ioctl(guest, device, REGISTER.format(0, key))
            return device

        with concurrent.futures.ThreadPoolExecutor() as pool:
            old_device, new_device = pool.map(attach_and_register, [old, new], [1, 2])
        run_ioctl(old, old_device, RESERVE.format(1))
        assert try_write(old, old_device, "0") and not try_write(new, new_device, "new")

        old.run_command(f"(count=1; while echo $count | dd of={old_device} bs=4096 count=1 conv=sync oflag=direct; "
                        "do count=$((count + 1)); done) >/dev/null 2>&1 &")
        owner = cluster.list_volumes()["data"]["owner"]
        cluster.kill_nodes(owner)
        new.wait_for_path_state(CONTROLLERS.index(owner), is_live=False)
        run_ioctl(new, new_device, PREEMPT_AND_ABORT.format(2, 1))
        text_at_preemption = read_text(new, new_device)
        old.run_command("wait")
        assert read_text(new, new_device) == text_at_preemption
        assert try_write(new, new_device, "new") and not try_write(old, old_device, "old")

        cluster.start_node(owner)
        cluster.wait_until_healthy()
        for guest, device in [(old, old_device), (new, new_device)]:
            guest.wait_for_path_state(CONTROLLERS.index(owner), is_live=True)
            report = json.loads(guest.run_command(f"nvme resv-report {device} --eds --numd=63 --output-format=json"))
            assert (report["rtype"], report["regctl"], report["ptpls"]) == (1, 1, 1)
            assert (report["regctlext"][0]["rkey"], report["regctlext"][0]["rcsts"]) == (2, 1)
        assert not try_write(old, old_device, "old") and read_text(old, old_device) == "new"

        old.run_command(f"nvme resv-register {old_device} --nrkey=3")
        old.run_command(f"nvme resv-acquire {old_device} --crkey=3 --prkey=2 --rtype=1 --racqa=1")
        assert try_write(old, old_device, "old") and not try_write(new, new_device, "new")
        run_ioctl(old, old_device, RELEASE.format(3))
        run_ioctl(old, old_device, REGISTER.format(3, 0))
        assert try_write(new, new_device, "new") and cluster.run_json("reservation", "list") == []
