"""The upgrade from 0.1.0 drops a drive group if `array create` was once repeated with more drives.

Trigger: with 0.1.0, `array create` runs with a file that lists 7 drives. Before any controller has started, the file is
corrected to 14 drives and `array create` is repeated, which succeeds. The array serves correctly under 0.1.0, and is
then upgraded as CHANGELOG.md describes. This runs once with unflushed and once with flushed writes.

Expected: the upgraded array has 14 drives and returns every acknowledged write.
--control runs `array create` twice with 14 drives.
"""
import shutil
import time

from upgrade_support import (
    BINARY,
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    PREVIOUS_BINARY,
    Array,
    find_read_failures,
    get_drive_names,
    log_message,
    run_main,
    write_config,
)


def detect_loss(flush_age):
    array = Array(PREVIOUS_BINARY)
    array.start_cluster("log.device_size=32MiB", f"store.flush_age={flush_age}")
    array.stop_cluster()
    shutil.rmtree(array.directory / "object-store")
    array.start_nodes("object-store")
    array.start_nodes(*get_drive_names(14), options=["--wipe"])
    config = array.read_config()
    first_config_path = array.directory / "first.toml"
    write_config(first_config_path, {**config, "drives": config["drives"][: 14 if IS_CONTROL else 7]})
    for path in [first_config_path, array.config_path]:
        array.run_binary("array", "create", "--config", path)
    array.start_cluster()
    volumes = array.create_volumes(8, MIB)
    for volume in volumes:
        volume.fill_range()
    time.sleep(4)
    assert array.wait_until_healthy() and not find_read_failures(volumes)

    array.stop_cluster()
    array.binary = BINARY
    array.start_nodes("object-store", *get_drive_names(14), *CONTROLLERS)
    array.wait_until_healthy(12)
    failures = find_read_failures(volumes, timeout=5)
    log_message(
        f"store.flush_age={flush_age}: drive_count={len(array.get_status()['drives'])}", array.describe_status(1)
    )
    log_message("read failures:", {name: failure[:40] for name, failure in failures.items()})
    array.stop_nodes(*CONTROLLERS)
    result = array.run_cli("array", "verify", "--bucket-only", check=False)
    log_message(f"`array verify --bucket-only` exited with {result.returncode}: {result.stderr.strip()}")
    array.stop_cluster()
    return bool(failures)


def detect_bug():
    assert PREVIOUS_BINARY, "VDARRAY_PREVIOUS is not set"
    return any([detect_loss("1h"), detect_loss("200ms")])


run_main(detect_bug)
