"""Records GET /v1/status of release 0.5.0 in several states, for test_upgrade_check.py.

Usage: VDARRAY_BINARY=PATH_OF_RELEASE_0.5.0 /usr/bin/python3 tests/cluster/record_status.py
"""

import json
import lzma

from harness import DRIVES, OBJECT_STORE, REPOSITORY, Cluster

STATUS_PATH = REPOSITORY / "tests/data/status-0.5.0.json.xz"


def record_statuses(cluster):
    def is_bucket_unavailable(status):
        return status["object_store"]["is_unavailable"]

    def is_degraded(status):
        return status["health"] == "degraded" and all(shard["owner"] for shard in status["shards"])

    cluster.start().create_volumes("data")
    statuses = {"healthy": cluster.wait_until_healthy()}
    for state, names, predicate in [
        ("drive_down", ["drive-03"], is_degraded),
        ("controller_down", ["controller-1"], is_degraded),
        ("bucket_down", [OBJECT_STORE], is_bucket_unavailable),
        ("stalled", DRIVES[:3], lambda status: status["health"] == "stalled"),
    ]:
        cluster.kill_nodes(*names)
        statuses[state] = cluster.wait_for_status(predicate, f"the state is {state}")
        cluster.start().wait_until_healthy()
    return statuses


if __name__ == "__main__":
    recorded_cluster = Cluster()
    try:
        STATUS_PATH.write_bytes(lzma.compress(json.dumps(record_statuses(recorded_cluster)).encode()))
    finally:
        recorded_cluster.destroy()
