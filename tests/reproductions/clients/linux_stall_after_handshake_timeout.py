"""A Linux host stays stalled for up to 45 s after the array serves again.

Trigger: a Linux host with the printed connect options writes to 8 volumes. Drives 00 to 04 are paused for 55 s, so the
host's I/O times out after 30 s and it reconnects both paths. The controllers leave each Connect command unanswered, and
reset its connection after 15 s. Linux waits for the completion of that command for its admin timeout of 60 s.

Expected: the host's writes resume within 10 s after the drives do. With --control the pause lasts 40 s, so that the
host also reconnects, but no handshake times out. Needs root.
"""
import time

from clients_support import IS_CONTROL, harness, run_guest_and_cluster, run_main
from attached_guest import create_granted_volumes

PAUSED_DRIVES = harness.DRIVES[:5]
PAUSE_SECONDS = 40 if IS_CONTROL else 55
VOLUMES = [f"volume-{index}" for index in range(8)]


def detect_fault():
    with run_guest_and_cluster() as (guest, cluster):
        create_granted_volumes(cluster, *VOLUMES)
        guest.connect_paths()
        devices = [guest.wait_for_device(name) for name in cluster.list_volumes()]
        write_command = "/busybox dd if=/dev/zero of=$device bs=4096 count=1 oflag=direct 2>/dev/null"
        guest.run_command(f"for device in {' '.join(devices)}; do {write_command}; done")

        cluster.pause_nodes(*PAUSED_DRIVES)
        guest.run_command(
            f": >/tmp/results; for device in {' '.join(devices)}; do ({write_command}; echo $? >>/tmp/results) & done"
        )
        time.sleep(PAUSE_SECONDS)
        cluster.resume_nodes(*PAUSED_DRIVES)
        resume_time = time.monotonic()

        for name in VOLUMES:
            cluster.write_volume(name, bytes(4096), offset=harness.MIB)
        print(f"every volume acknowledged an NBD write {time.monotonic() - resume_time:.1f} s after the drives resumed")
        harness.wait_until(
            lambda: len(guest.run_command("cat /tmp/results").split()) == len(devices),
            "the host's writes end",
            timeout=100,
            interval=0.5,
        )
        stall_seconds = time.monotonic() - resume_time
        exit_statuses = guest.run_command("cat /tmp/results").split()
        print("\n".join(line for line in guest.read_console().splitlines() if "nvme nvme" in line))
        print(f"the host's writes ended {stall_seconds:.1f} s after the drives resumed, exit_statuses={exit_statuses}")
        return stall_seconds > 10 or set(exit_statuses) != {"0"}


run_main(detect_fault)
