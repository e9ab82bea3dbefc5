"""The upgrade from 0.1.0 grows a nearly full catalog beyond its limit, after which NBD clients cannot reconnect.

Trigger: under 0.1.0, 8,192 volumes and the grants of about 20 hosts bring the catalog within 1 KiB of its limit. NBD
clients with generations still reconnect, and volumes can be deleted. The array is upgraded as CHANGELOG.md describes.

Expected: the same clients reconnect and read their data, and `volume delete` works.
--control removes one host, which frees 32 KiB, before the upgrade.
"""
from upgrade_support import BINARY, IS_CONTROL, MIB, PREVIOUS_BINARY, Array, find_read_failures, log_message, run_main


def fill_catalog(array):
    names = [f"{index:04}".ljust(63, "v") for index in range(8190)]
    array.run_cli("volume", "create", *names, "--size", "1GiB", "--group", "g" * 63)
    for host_index in range(100):
        host = f"host-{host_index}"
        if array.run_cli("host", "add", host, "--nqn", f"nqn.2027-01.org.example:{host}", check=False).returncode != 0:
            return
        granted_count, batch_size = 0, 2048
        while granted_count < len(names):
            result = array.run_cli(
                "host", "grant", host, *names[granted_count:granted_count + batch_size], check=False
            )
            if result.returncode == 0:
                granted_count += batch_size
                continue
            assert "the limit is" in result.stderr, result.stderr
            if batch_size < 64:
                return
            batch_size //= 2


def detect_bug():
    assert PREVIOUS_BINARY, "VDARRAY_PREVIOUS is not set"
    array = Array(PREVIOUS_BINARY)
    # On a busy machine, 0.1.0 can take over a second to update such a catalog, and is then deposed.
    array.start_cluster("log.device_size=32MiB", "array.failure_timeout=20s")
    volumes = array.create_volumes(2, MIB)
    for volume in volumes:
        volume.fill_range()
        volume.handle = None
    fill_catalog(array)
    assert not find_read_failures(volumes)
    array.run_cli("volume", "delete", "0000".ljust(63, "v"))
    if IS_CONTROL:
        array.run_cli("host", "remove", "host-0")
    array.stop_cluster()
    array.binary = BINARY
    array.start_cluster("array.failure_timeout=1s")
    array.wait_until_healthy(20)
    failures = find_read_failures(volumes, timeout=15)
    deletion = array.run_cli("volume", "delete", "0001".ljust(63, "v"), check=False)
    log_message(array.describe_status())
    log_message("read failures:", failures)
    log_message(f"`volume delete` exited with {deletion.returncode} {deletion.stderr.strip()}")
    return bool(failures) or deletion.returncode != 0


run_main(detect_bug)
