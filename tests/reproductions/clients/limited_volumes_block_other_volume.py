"""The backlog of 8 limited volumes blocks a 2 MiB write to a volume that has no limit.

Trigger: 8 volumes on one worker have `volume limit --bandwidth 2MB`, and each has one NBD write of 32 MiB outstanding.
A client writes 2 MiB, the request size of `qemu-img convert`, to a ninth volume. Nothing fails.

Expected: that write takes under 2 s. With --control only 7 limited volumes are written.
"""
import threading
import time

from clients_support import IS_CONTROL, harness, run_cluster, run_main


def detect_fault():
    with run_cluster() as cluster:
        limited_names = [f"limited-{index}" for index in range(7 if IS_CONTROL else 8)]
        cluster.create_volumes("database", *limited_names, group="same-worker")

        def write_zeros(name, size):
            with cluster.open_volume(name) as handle:
                handle.pwrite(bytes(size), 0)

        for name in limited_names:
            cluster.run_cli("volume", "limit", name, "--bandwidth", "2MB")
        writers = [threading.Thread(target=write_zeros, args=[name, 32 * harness.MIB]) for name in limited_names]
        for writer in writers:
            writer.start()
        time.sleep(2)
        start_time = time.monotonic()
        write_zeros("database", 2 * harness.MIB)
        latency = time.monotonic() - start_time
        print(f"the write to the volume without a limit took {latency:.2f} s")
        for writer in writers:
            writer.join()
        return latency > 2


run_main(detect_fault)
