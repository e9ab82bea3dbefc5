"""Without the peer link, a leader that reaches 5 drives but only 4 members keeps shards that its peer could serve.

Trigger: controller-1 loses drive-00 and drive-01, and drive-01 restarts. Then controller-0 loses drive-04, drive-05
and its peer. That is one faulty controller and two faulty drives; controller-1 reaches 5 members of every shard.

Expected: every volume takes a write through some controller within 10 s. The script waits for 20 s.
--control does not restart drive-01. --keep-peer-link leaves the controllers connected.
"""
import sys
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main

STALL_TIMEOUT = 20


def try_write(volume_name):
    for controller_index in range(2):
        try:
            NbdClient(volume_name, controller_index, timeout=1).write_data(0, b"x" * 4096)
            return True
        except OSError:
            pass
    return False


def find_stalled_volumes(volume_names):
    start_time = time.monotonic()
    while volume_names and time.monotonic() < start_time + STALL_TIMEOUT:
        volume_names = [name for name in volume_names if not try_write(name)]
        time.sleep(0.05)
    print(f"stalled after {time.monotonic() - start_time:.1f} s: {volume_names}")
    return volume_names


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    volume_names = [volume["name"] for volume in array.create_volumes(4)]
    assert not find_stalled_volumes(volume_names), "writes stall before any fault"
    array.drop_packets(CONTROLLERS[1:], DRIVES[:2])
    if not is_control:
        array.kill_nodes(DRIVES[1])
        array.start_nodes(DRIVES[1])
    time.sleep(4)  # Longer than array.failure_timeout and the start of the drive.
    array.drop_packets(CONTROLLERS[:1], DRIVES[4:6] + ([] if "--keep-peer-link" in sys.argv else CONTROLLERS[1:]))
    time.sleep(2)  # Longer than array.failure_timeout.
    if not find_stalled_volumes(volume_names):
        return False
    print(*map(array.describe_status, CONTROLLERS), sep="\n")
    print("killing controller-0")
    array.kill_nodes(CONTROLLERS[0])
    assert not find_stalled_volumes(volume_names), "controller-1 cannot serve either"
    return True


run_main(detect_bug)
