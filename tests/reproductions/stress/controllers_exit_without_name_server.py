"""A running controller looks up its own name again whenever it opens its client ports, and exits if that fails.

Trigger: the controllers' `host` values are DNS names. The name servers stop answering. Then the network drops all TCP
packets for 3 s, so that each controller stands by, and recovers.
With --one-server only the first of the two name servers stops answering.
Expected: no controller exits, and writes resume within 10 s of the network's recovery.
--control drops the packets with both name servers running.

It runs in its own network and mount namespaces, with its own name servers, and so needs root and nft.
"""
# variants: --one-server
import subprocess
import sys
import time

from stress_support import SERVER_ADDRESSES, enter_namespaces, silent_addresses, start_name_servers

enter_namespaces()

from field import (  # noqa: E402
    WORK_DIRECTORY,
    count_datasets,
    nbd,
    open_volume,
    read_log,
    run_cli,
    run_main,  # noqa: E402
    start_array,
    write_data,
)

CONTROLLERS = ["controller-0", "controller-1"]
TIME_LIMIT = 10
OBSERVATION_TIME = 60


def drop_packets(duration):
    rules = "table inet fault { chain input { type filter hook input priority 0; meta l4proto tcp drop; }; }"
    subprocess.run(["nft", rules], check=True)
    time.sleep(duration)
    subprocess.run(["nft", "delete table inet fault"], check=True)


def try_write(controller_index):
    try:
        write_data(open_volume("ledger", controller_index, timeout=1), b"x" * 4096, timeout=1)
        return True
    except (TimeoutError, nbd.Error):
        return False


def list_exits():
    return [line for name in CONTROLLERS for line in read_log(name).splitlines() if " critical: " in line]


def detect_fault():
    start_name_servers(WORK_DIRECTORY)
    start_array(
        "admin.allow_plaintext=true",
        "hosts.allow_unrestricted_loopback=true",
        *(f"{name}.host={name}.array.test" for name in CONTROLLERS),
    )
    run_cli("volume", "create", "ledger", "--size", "1GiB")
    assert try_write(0) and try_write(1)
    if "--control" not in sys.argv:
        silent_addresses.update(SERVER_ADDRESSES[:1] if "--one-server" in sys.argv else SERVER_ADDRESSES)
    drop_packets(3)
    recovery_time, resumption_time = time.monotonic(), None
    while resumption_time is None and time.monotonic() < recovery_time + OBSERVATION_TIME and len(list_exits()) < 2:
        if try_write(0) or try_write(1):
            resumption_time = round(time.monotonic() - recovery_time, 1)
        time.sleep(0.1)
    print(f"seconds until the first write: {resumption_time}; views: {count_datasets()}", *list_exits(), sep="\n")
    return bool(list_exits()) or resumption_time is None or resumption_time > TIME_LIMIT


run_main(detect_fault)
