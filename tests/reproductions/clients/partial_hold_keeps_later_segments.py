"""A partial hold keeps every segment that its shard writes later, so the bucket grows without limit.

Trigger: a shard has lost a footer, and `array hold` ends as `partial`. The operator deletes the damaged volume, as
`status` advises. A new 4 MiB volume of that shard is then overwritten 30 times.

Expected (docs/recovery.md): a hold takes at most the array's stored size at its time. --control takes no hold.
"""
import contextlib
import os
import shutil

from clients_support import IS_CONTROL, harness, run_cluster, run_main

DATA_SIZE = 4 * harness.MIB
MAX_BUCKET_SIZE = 10 * DATA_SIZE


def list_strip_objects(cluster):
    return list((cluster.directory / harness.OBJECT_STORE).glob("*+strips+*"))


def get_bucket_size(cluster):
    size = 0
    for path in list_strip_objects(cluster):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def detect_fault():
    with run_cluster({"store.flush_age": "100ms"}) as cluster:
        cluster.create_volumes("damaged", "ledger", group="database")
        cluster.write_volume("damaged", os.urandom(DATA_SIZE))
        cluster.wait_until_flushed()
        cluster.stop()
        for path in list_strip_objects(cluster):
            path.unlink()
        for name in harness.DRIVES:
            shutil.rmtree(cluster.directory / name / "data")
        cluster.start()
        if not IS_CONTROL:
            assert "is partial" in cluster.get_cli_error("array", "hold", "nightly", "--timeout", "30s")
        cluster.run_cli("volume", "delete", "damaged", "--purge")
        cluster.wait_for_status(lambda status: status["capacity"]["used_bytes"] < harness.MIB, "the space is free")
        for _ in range(30):
            cluster.write_volume("ledger", os.urandom(DATA_SIZE))
            cluster.wait_until_flushed()
        cluster.run_cli("volume", "delete", "ledger", "--force", "--purge")
        with contextlib.suppress(AssertionError):
            harness.wait_until(lambda: get_bucket_size(cluster) < MAX_BUCKET_SIZE, "the garbage is deleted", 12)
        status, bucket_size = cluster.get_status(), get_bucket_size(cluster)
        print(f"bucket_size={bucket_size} used_bytes={status['capacity']['used_bytes']} {status['problems']}")
        return bucket_size >= MAX_BUCKET_SIZE


run_main(detect_fault)
