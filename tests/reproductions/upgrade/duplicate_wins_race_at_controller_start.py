"""A refused duplicate displaces a running drive if its announcement reaches a starting controller first.

Trigger: a blank duplicate of drive-07 runs at another address, and is refused. The controllers' file is unchanged, and
lists the original. Both controllers restart while the original is paused for 0.7 s, which is less than
array.failure_timeout. This is repeated up to 5 times.

Expected: after every restart, the array uses the original drive.
--control pauses the original without restarting the controllers.
"""
import signal
import time

from upgrade_support import CONTROLLERS, IS_CONTROL, Array, find_node, log_message, run_main, wait_until, write_config


def detect_bug():
    array = Array()
    array.start_cluster("log.device_size=32MiB")
    config, new_config_path = array.read_config(), array.directory / "new.toml"
    (array.directory / "duplicate").mkdir()
    find_node(config, "drive-07").update(host="127.0.0.2", log_path="duplicate/log", data_directory="duplicate/data")
    write_config(new_config_path, config)
    array.spawn_node("drive-07", new_config_path, "duplicate")
    controllers = []
    for attempt_count in range(1, 6):
        assert wait_until(lambda: "is a duplicate" in array.describe_status(), 20)
        if not IS_CONTROL:
            array.stop_nodes(*CONTROLLERS)
            for process in controllers:
                process.kill()
                process.wait()
            time.sleep(2)  # RestartSec of the systemd unit.
        start_time = time.monotonic()
        array.signal_node("drive-07", signal.SIGSTOP)
        controllers = [] if IS_CONTROL else [array.spawn_node(name, array.config_path) for name in CONTROLLERS]
        time.sleep(max(0, start_time + 0.7 - time.monotonic()))
        array.signal_node("drive-07", signal.SIGCONT)
        assert time.monotonic() - start_time < 0.95, "the pause was too close to array.failure_timeout"
        time.sleep(5)
        assert array.wait_until_healthy()
        if "127.0.0.2" in array.get_status()["drives"][7]["admin_url"]:
            log_message(f"attempt {attempt_count} displaced drive-07:", array.describe_status())
            return True
    return False


run_main(detect_bug)
