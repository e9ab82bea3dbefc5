"""The runs below a lost footer are never released if one of their volumes was deleted before the loss.

Trigger: a small volume of the shard is deleted, and the shard loses its footers before a collection pass has merged
that deletion. The operator deletes every remaining volume, as `status` advises.

Expected (docs/operations.md, docs/block-map.md): the space is freed, `status` is healthy, and a hold becomes active.
--control deletes the small volume after the loss.
"""
import contextlib
import os
import shutil

from clients_support import IS_CONTROL, harness, run_cluster, run_main


def is_recovered(status):
    return status["health"] == "healthy" and status["capacity"]["used_bytes"] < harness.MIB


def detect_fault():
    # The latency lengthens a collection pass and its cooldown, as a large shard does.
    with run_cluster({"store.flush_age": "200ms", "injection.object_latency": "200ms"}) as cluster:
        small_volumes = [f"scratch-{index}" for index in range(4)]
        cluster.create_volumes("ledger", *small_volumes, group="database")
        cluster.write_volume("ledger", os.urandom(16 * harness.MIB))
        for volume in small_volumes:
            cluster.write_volume(volume, os.urandom(4 * harness.KIB))
            if not IS_CONTROL:
                cluster.run_cli("volume", "delete", volume, "--force", "--purge")
            cluster.wait_until_flushed()
        cluster.stop()
        for path in list((cluster.directory / harness.OBJECT_STORE).glob("*+strips+*")):
            path.unlink()
        for name in harness.DRIVES:
            shutil.rmtree(cluster.directory / name / "data")
        for volume in cluster.start().list_volumes():
            cluster.run_cli("volume", "delete", volume, "--purge")
        with contextlib.suppress(AssertionError):
            cluster.wait_for_status(is_recovered, "the lost runs are released", 20)
        status = cluster.get_status()
        print(f"health={status['health']} used_bytes={status['capacity']['used_bytes']} {status['problems'][:1]}")
        for arguments in [["hold", "nightly", "--timeout", "10s"], ["verify", "--bucket-only"]]:
            result = cluster.run_cli("array", *arguments, check=False)
            print(f"array {arguments[0]}: exit_code={result.returncode} {result.stderr.strip()}")
        return not is_recovered(status)


run_main(detect_fault)
