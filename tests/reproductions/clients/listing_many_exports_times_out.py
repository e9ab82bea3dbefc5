"""`nbdinfo --list` fails on an array with more than about 70 volumes.

Trigger: the array has 100 volumes. Debian 12's nbdinfo sends two options per export on one connection, and takes 0.2 s
for each export. The controller resets the connection 15 s after accepting it, although options keep arriving.

Expected: nbdinfo lists every volume and exits with 0. With --control the array has 20 volumes.
"""
from clients_support import IS_CONTROL, harness, run_cluster, run_main

VOLUME_COUNT = 20 if IS_CONTROL else 100


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes(*(f"volume-{index}" for index in range(VOLUME_COUNT)))
        result = harness.run_command("nbdinfo", "--list", cluster.get_nbd_uri(""), check=False)
        export_count = result.stdout.count("export=")
        print(f"exit_code={result.returncode} export_count={export_count} of {VOLUME_COUNT} {result.stderr.strip()}")
        print(*(line for line in cluster.read_log("controller-0").splitlines() if "handshake" in line))
        return result.returncode != 0 or export_count != VOLUME_COUNT


run_main(detect_fault)
