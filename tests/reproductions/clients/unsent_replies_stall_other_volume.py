"""One volume's unsent read replies take a worker's whole read budget, and stall another volume.

Trigger: fio reads the volume `backup` with 16 connections of 32 x 1 MiB, over a link of 320 Mbit/s. Another client,
with a fast link, reads 128 KiB at a time from the volume `database` on the same worker. Nothing fails.

Expected: one volume holds "less than what is free", so no read of `database` takes over 1 s. With --control the link is
not limited.
"""
import subprocess
import time

from clients_support import IS_CONTROL, SlowLink, harness, run_cluster, run_main


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("backup", "database", size="8GiB", group="same-worker")
        port = cluster.get_node(0)["nbd_port"]
        if not IS_CONTROL:
            port = SlowLink(cluster.base_port + 99, port, 2.5e6).port
        fio = subprocess.Popen(
            f"fio --name=backup --thread --ioengine=nbd --uri=nbd://127.0.0.1:{port}/backup --rw=read --bs=1m "
            "--iodepth=32 --numjobs=16 --size=8g --time_based --runtime=60".split(),
            stdout=subprocess.DEVNULL,
        )
        latencies, deadline = [], time.monotonic() + 20
        try:
            with cluster.open_volume("database") as handle:
                while (start_time := time.monotonic()) < deadline:
                    handle.pread(128 * harness.KIB, 0)
                    latencies.append(time.monotonic() - start_time)
                    time.sleep(0.1)
        finally:
            fio.kill()
            fio.wait()
        print(f"read_count={len(latencies)}, longest in s:", [round(value, 2) for value in sorted(latencies)[-5:]])
        return max(latencies) > 1


run_main(detect_fault)
