#!/usr/bin/python3
"""Writes tests/data/damaged-VERSION.tar.xz: a stopped array with an incomplete block and a lost write.

Volume `ledger` has the contents `expected/ledger`, except that the block at LOST_OFFSET is unreadable.
"""

import contextlib
import random
import shutil
import struct

from harness import CONTROLLERS, DRIVES, KIB, OBJECT_STORE, Cluster, run_vdarray, wait_until
from make_array_image import IMAGE_DIRECTORY, write_image

LOST_OFFSET = 20 * KIB


def store_incomplete_block(cluster, content, generator):
    cluster.stop()
    bucket = cluster.directory / OBJECT_STORE
    strips = {path: path.read_bytes() for path in bucket.glob("*+strips+*")}
    for path in strips:
        path.unlink()
    for name in DRIVES:
        shutil.rmtree(cluster.directory / name / "data")
    content[:512] = generator.randbytes(512)
    cluster.start().write_volume("ledger", content[:512])
    cluster.wait_until_flushed()
    return strips


def lose_write(cluster, generator):
    cluster.stop()
    cluster.start({"store.flush_age": "24h"}).write_volume("ledger", generator.randbytes(4 * KIB), LOST_OFFSET)
    cluster.write_volume("ledger", bytes(4 * KIB), 1024 * KIB)  # Shows that the previous record is committed.
    cluster.kill_nodes(*CONTROLLERS)
    for name in DRIVES:
        with open(cluster.get_node(name)["log_path"], "r+b") as log_file:
            header_offset = log_file.read().find(struct.pack("<QQ", LOST_OFFSET, 4 * KIB))
            if header_offset >= 0:
                log_file.seek(header_offset + 200)
                log_file.write(bytes(16))
    for name in CONTROLLERS:
        cluster.start_node(name)

    def force_takeover():
        return cluster.run_cli("controller", "force-takeover", "--accept-data-loss", check=False).returncode == 0

    wait_until(force_takeover, "the loss is accepted")


def main():
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster()
        cleanup.callback(cluster.destroy)
        generator = random.Random(1)
        content = bytearray(generator.randbytes(256) * 128)
        cluster.start({"log.device_size": "32MiB", "store.flush_age": "200ms"}).create_volumes("ledger")
        cluster.write_volume("ledger", content)
        cluster.wait_until_flushed()
        strips = store_incomplete_block(cluster, content, generator)
        lose_write(cluster, generator)
        cluster.stop()
        for path, data in strips.items():
            path.write_bytes(data)
        (cluster.scratch_directory / "expected").mkdir()
        (cluster.scratch_directory / "expected/ledger").write_bytes(content)
        write_image(cluster, IMAGE_DIRECTORY / f"damaged-{run_vdarray('--version').stdout.split()[-1]}.tar.xz")


if __name__ == "__main__":
    main()
