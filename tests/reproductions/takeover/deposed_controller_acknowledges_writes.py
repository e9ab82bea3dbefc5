"""A deposed controller acknowledges writes for as long as a partition between two racks lasts.

Trigger: a partition between {controller-0, drive group 0} and {controller-1, drive group 1}. controller-0 declares
controller-1 failed and leads a new view. The operator then deletes one volume through controller-0.

Expected: once controller-0 leads the new view and reports controller-1 as down, controller-1
acknowledges no write, least of all to the deleted volume. --control isolates controller-1 from all drives.
"""
import time

from takeover_support import CONTROLLERS, DRIVES, NbdClient, run_main, wait_until


def count_acknowledged_writes(client, duration):
    deadline, write_count = time.monotonic() + duration, 0
    try:
        while time.monotonic() < deadline:
            client.write_data(write_count * 4096, b"b" * 4096)
            write_count += 1
            time.sleep(0.05)
    except (OSError, RuntimeError) as error:
        print(f"  the write ended with {error!r}")
    return write_count


def detect_bug(array, is_control):
    array.start(use_namespace=True)
    volume = next(
        volume
        for volume in array.create_volumes(4)
        if volume["owner"] == CONTROLLERS[1] and volume["log_drive_group"] == 1
    )
    client = NbdClient(volume["name"], 1, timeout=5)
    client.write_data(0, b"a" * 4096)
    dataset_count = array.read_log(CONTROLLERS[0]).count("leading view")

    array.drop_packets(CONTROLLERS[1:], CONTROLLERS[:1] + (DRIVES if is_control else DRIVES[:7]))
    if not is_control:
        array.drop_packets(CONTROLLERS[:1], DRIVES[7:])
    wait_until(lambda: array.read_log(CONTROLLERS[0]).count("leading view") > dataset_count, 15, "a new view")
    time.sleep(3)
    print(array.describe_status(CONTROLLERS[0]))
    deposed_count = count_acknowledged_writes(client, 10)
    print(f"writes that controller-1 acknowledged 3 to 13 s after it was deposed: {deposed_count}")
    result = array.run_cli("volume", "delete", "--force", volume["name"], check=False)
    print(f"volume delete exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
    deleted_count = count_acknowledged_writes(client, 5)
    print(f"writes that controller-1 acknowledged after that command: {deleted_count}")
    return deposed_count + deleted_count > 0


run_main(detect_bug)
