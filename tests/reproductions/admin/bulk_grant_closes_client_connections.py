"""`host grant` with many volumes makes a controller close all its client connections, without any fault.

Trigger: an array with 8,192 volumes (the documented limit). `vdarray host grant HOST VOLUME...` grants them to the 12
hosts of a hypervisor cluster, one command after the other, through controller-0. With --parallel, the 12 commands run
at once and choose their controller themselves.
Expected: every command succeeds, no view changes, and no NBD connection is lost.
--control creates the same volumes, and grants 400 of them to each host.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import admin_support
import field

HOST_COUNT = 12


def detect_fault():
    field.start_array()
    names = field.VOLUMES + [
        f"ledger-production-postgres-data-{index:04}" for index in range(8192 - len(field.VOLUMES))
    ]
    field.run_cli("volume", "create", *names, "--size", "1G")
    for index in range(HOST_COUNT):
        field.run_cli("host", "add", f"hypervisor-{index}", "--address", f"10.0.0.{index + 1}")
    admin_support.wait_until_healthy()
    granted_names = names[:400] if "--control" in sys.argv else names
    is_parallel = "--parallel" in sys.argv
    target = (
        ["--directory", field.ARRAY_DIRECTORY]
        if is_parallel
        else [
            "--endpoint",
            f"http://127.0.0.1:{field.get_node('controller-0')['admin_port']}",
            "--token-file",
            field.ARRAY_DIRECTORY / "admin.token",
        ]
    )

    def grant_volumes(index):
        start_time = time.monotonic()
        result = field.run_binary("host", "grant", f"hypervisor-{index}", *granted_names, *target, check=False)
        print(
            f"  grant {index}: exit {result.returncode} in {time.monotonic() - start_time:.2f} s {result.stderr[:70]!r}"
        )
        return result.returncode

    initial_view_count = field.count_datasets()
    writers = [field.VolumeWriter(volume, index % 2) for index, volume in enumerate(field.VOLUMES[:4])]
    time.sleep(1)
    with ThreadPoolExecutor(HOST_COUNT if is_parallel else 1) as executor:
        failure_count = sum(map(bool, executor.map(grant_volumes, range(HOST_COUNT))))
    time.sleep(2)
    field.stop_writers(writers)
    view_change_count = field.count_datasets() - initial_view_count
    print(f"  failed commands: {failure_count}, view changes: {view_change_count}")
    for name in ["controller-0", "controller-1"]:
        print(
            *[
                f"  {line}"
                for line in field.read_log(name).splitlines()
                if "yielding" in line or "leaving view" in line
            ],
            sep="\n",
        )
    return view_change_count > 0 or any(writer.disconnect_count for writer in writers)


field.run_main(detect_fault)
