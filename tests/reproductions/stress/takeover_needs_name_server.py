"""A takeover opens new connections to drives that the survivor already reaches, and looks up their names again.

Trigger: the drives' `host` values are DNS names, and controller.reserve_failover_workers has its default. The name
servers stop answering, which neither a client nor `status` notices. Then controller-1 is killed.
With --one-server only the first of the two name servers stops answering.
Expected: every volume serves a write and a read through controller-0 within 10 s.
--control kills the controller with both name servers running.

It runs in its own network and mount namespaces, with its own name servers, and so needs root.
"""
# variants: --one-server
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from stress_support import SERVER_ADDRESSES, enter_namespaces, silent_addresses, start_name_servers

enter_namespaces()

from field import (  # noqa: E402
    DRIVES,
    MIB,
    VOLUMES,
    WORK_DIRECTORY,
    describe_status,
    fill_volumes,
    get_node,
    nbd,  # noqa: E402
    open_volume,
    read_data,
    run_cli,
    run_main,
    start_array,
    write_data,
)

TIME_LIMIT = 10
OBSERVATION_TIME = 40


def measure_resumption(handle, expected, kill_time):
    """Returns the seconds until a write and until a read succeeded, each None if it did not."""
    times = [None, None]
    try:
        write_data(handle, b"x" * 4096, 8 * MIB, timeout=OBSERVATION_TIME)
        times[0] = round(time.monotonic() - kill_time, 1)
        assert read_data(handle, len(expected), timeout=OBSERVATION_TIME) == expected
        times[1] = round(time.monotonic() - kill_time, 1)
    except (TimeoutError, nbd.Error):
        pass
    return times


def detect_fault():
    start_name_servers(WORK_DIRECTORY)
    start_array(
        "store.flush_age=30s",
        "controller.worker_count=4",
        "controller.reserve_failover_workers=true",
        "admin.allow_plaintext=true",
        "hosts.allow_unrestricted_loopback=true",
        *(f"{name}.host={name}.array.test" for name in DRIVES),
    )
    run_cli("volume", "create", *VOLUMES, "--size", "1GiB")
    time.sleep(3)
    # A controller that has owned every shard once keeps the connections, so the survivor is one that has joined later.
    run_cli("cluster", "stop-node", "controller-0")
    run_cli("cluster", "start-node", "controller-0")
    time.sleep(8)
    if "--control" not in sys.argv:
        silent_addresses.update(SERVER_ADDRESSES[:1] if "--one-server" in sys.argv else SERVER_ADDRESSES)
    time.sleep(3)
    contents = fill_volumes(length=4 * MIB + MIB // 2)
    handles = {volume: open_volume(volume) for volume in VOLUMES}
    print("before the kill:", describe_status())
    os.kill(get_node("controller-1")["pid"], signal.SIGKILL)
    kill_time = time.monotonic()
    with ThreadPoolExecutor(len(VOLUMES)) as executor:
        times = list(executor.map(lambda name: measure_resumption(handles[name], contents[name], kill_time), VOLUMES))
    print("seconds until the first write and the first read, by volume:", times)
    print("afterwards:", describe_status()[:600])
    return any(read_time is None or read_time > TIME_LIMIT for _, read_time in times)


run_main(detect_fault)
