"""A change that failed is applied after `host list` has shown it absent and `host revoke` has succeeded.

Trigger: log writes take 200 ms. Four drives are paused during the commit of a grant, so it fails with "the change may
have been applied, so check `vdarray status` and list before repeating it". The drives resume, and at once the operator
lists, and revokes the grant to be certain.
Expected: after a successful `host revoke`, with no command running, the host has no grant.
--control waits 3 s before it lists and revokes.
"""
import json
import signal
import sys
import threading
import time

import admin_support
import field


def signal_drives(signal_number):
    for name in field.DRIVES[:4]:
        admin_support.signal_node(name, signal_number)


def list_grants():
    return json.loads(field.run_cli("host", "list", "--json").stdout)[0]["volumes"]


def detect_fault():
    field.start_array("injection.log_latency=200ms")
    field.run_cli("volume", "create", "ledger", "--size", "1G")
    field.run_cli("host", "add", "db-1", "--address", "10.0.0.5")
    attempt_count, failure_count = 3, 0
    for _ in range(attempt_count):
        admin_support.wait_until_healthy()
        field.run_cli("host", "revoke", "db-1", "ledger")
        threading.Timer(0.15, signal_drives, [signal.SIGSTOP]).start()
        try:
            grant = field.run_cli("host", "grant", "db-1", "ledger", check=False)
        finally:
            signal_drives(signal.SIGCONT)
        if "--control" in sys.argv:
            time.sleep(3)
        listing = field.run_cli("host", "list", "--json", check=False)
        listed_grants = json.loads(listing.stdout)[0]["volumes"] if listing.returncode == 0 else None
        revocation = field.run_cli("host", "revoke", "db-1", "ledger", check=False)
        time.sleep(3)
        admin_support.wait_until_healthy()
        final_grants = list_grants()
        print(
            f"  grant exits {grant.returncode}, list shows {listed_grants}, revoke exits {revocation.returncode}, "
            f"and 3 s later list shows {final_grants}"
        )
        failure_count += revocation.returncode == 0 and bool(final_grants)
    return failure_count > 0


field.run_main(detect_fault)
