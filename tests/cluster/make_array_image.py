#!/usr/bin/python3
"""Writes tests/data/array-VERSION.tar.xz: a small stopped array, which every later version must be able to open.

The archive holds `array`, the directory of a local array with no secret but its key, and `expected`: `catalog.json`,
and the start of each volume as the bucket has it (VOLUME.flushed) and as last acknowledged (VOLUME.acknowledged).
From 0.2.0, the array has a hold, with the contents VOLUME.held. From 0.6.0, it is encrypted, and has a snapshot of
each volume with the contents VOLUME@SNAPSHOT, a clone, a host secret, and writes in a local checkpoint.
"""

import contextlib
import json
import random
import time

from harness import KIB, MIB, OBJECT_STORE, REPOSITORY, Cluster, run_command, run_vdarray
from nvme_host import HOST_NQN
from recovery import wait_until_restorable
from test_outages import wait_for_local_checkpoint

IMAGE_DIRECTORY = REPOSITORY / "tests/data"
VOLUME_SIZES = {"ledger": "300GB", "archive": "16MiB"}
CONTENT_LENGTH = MIB
HOLD_NAME = "nightly"
SNAPSHOT_NAME = "first"
HOST_KEYS = ["name", "nqn", "addresses", "volumes"]
SETTLING_SECONDS = 3  # Longer than the delays before an idle garbage collection and before a root copy.


def write_data(handle, content, offset, data):
    handle.pwrite(data, offset)
    content[offset:offset + len(data)] = data


def discard_range(handle, content, offset, length):
    handle.trim(length, offset)
    content[offset:offset + length] = bytes(length)


def write_first_version(handle, content, generator):
    write_data(handle, content, 0, generator.randbytes(4 * KIB) + bytes(range(256)) * 112)
    write_data(handle, content, 256 * KIB, b"".join(b"%15d\n" % (index // 64) for index in range(4 * KIB)))


def modify_content(handle, content, generator, offset):
    """Overwrites and discards blocks in two regions, and writes part of a block."""
    for start in (offset, 256 * KIB + offset):
        write_data(handle, content, start, generator.randbytes(256) * 16)
        discard_range(handle, content, start + 4 * KIB, 4 * KIB)
        write_data(handle, content, start + 9 * KIB, generator.randbytes(512))


def edit_volumes(cluster, contents, edit, *arguments):
    for name, content in contents.items():
        with cluster.open_volume(name) as handle:
            edit(handle, content, *arguments)


def save_contents(directory, contents, suffix):
    for name, content in contents.items():
        (directory / f"{name}.{suffix}").write_bytes(content)


def fill_array(cluster, expected_directory):
    generator = random.Random(1)
    contents = {name: bytearray(CONTENT_LENGTH) for name in VOLUME_SIZES}
    cluster.start({"log.device_size": "32MiB", "store.flush_age": "200ms"})
    for name, size in VOLUME_SIZES.items():
        cluster.create_volumes(name, size=size)
    cluster.run_cli("host", "add", "database", "--nqn", "nqn.2014-08.com.example:database", "--address", "192.0.2.1")
    cluster.run_cli("host", "grant", "database", "ledger")
    edit_volumes(cluster, contents, write_first_version, generator)
    snapshots = [snapshot["name"] for snapshot in cluster.run_json("snapshot", "create", SNAPSHOT_NAME, "--all")]
    for name, content in contents.items():
        (expected_directory / f"{name}@{SNAPSHOT_NAME}").write_bytes(content)
    cluster.run_cli("volume", "clone", f"ledger@{SNAPSHOT_NAME}", "clone")
    contents["clone"] = contents["ledger"].copy()
    edit_volumes(cluster, contents, modify_content, generator, 40 * KIB)
    cluster.run_cli("host", "add", "verified", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "verified", "archive")
    host_secret = cluster.run_json("host", "add-secret", "verified")
    cluster.run_cli("array", "hold", HOLD_NAME)
    save_contents(expected_directory, contents, "held")
    edit_volumes(cluster, contents, modify_content, generator, 0)
    cluster.wait_until_flushed()
    time.sleep(SETTLING_SECONDS)
    edit_volumes(cluster, contents, write_data, 16 * KIB, generator.randbytes(512))
    wait_until_restorable(cluster)
    save_contents(expected_directory, contents, "flushed")
    cluster.stop()

    array_id = cluster.start({"store.flush_age": "24h"}).wait_until_healthy()["array_id"]
    volumes = {name: {"size_bytes": volume["size_bytes"]} for name, volume in cluster.list_volumes().items()}
    hosts = [{key: host[key] for key in HOST_KEYS} for host in cluster.run_json("host", "list")]
    catalog = {"array_id": array_id, "volumes": volumes, "hosts": hosts, "snapshots": snapshots,
               "host_secret": host_secret}
    (expected_directory / "catalog.json").write_text(json.dumps(catalog, indent=2))
    cluster.pause_nodes(OBJECT_STORE)
    # Writes defer garbage collection, which would merge the last flushed run into the base run.
    for _ in range(SETTLING_SECONDS):
        edit_volumes(cluster, contents, write_data, 768 * KIB, generator.randbytes(512))
        time.sleep(1)
    edit_volumes(cluster, contents, modify_content, generator, 20 * KIB)  # A discard starts a flush.
    wait_for_local_checkpoint(cluster, 1)
    edit_volumes(cluster, contents, write_data, 800 * KIB, generator.randbytes(5 * KIB))
    save_contents(expected_directory, contents, "acknowledged")
    cluster.stop()


def remove_machine_state(cluster):
    """Removes the process ids and the absolute paths from cluster.json."""
    path = cluster.directory / "cluster.json"
    document = json.loads(path.read_text().replace(f"{cluster.directory}/", ""))
    for node in document["nodes"]:
        node.update(pid=0, start_time="")
    path.write_text(json.dumps(document, indent=2))


def write_image(cluster, image_path):
    remove_machine_state(cluster)
    run_command(
        "tar", "--create", "--xz", "--sparse", "--hole-detection=raw", "--sort=name", "--owner=0", "--group=0",
        "--exclude=logs", "--exclude=array.secret", "--exclude=admin.token",
        f"--file={image_path}", f"--directory={cluster.scratch_directory}", "array", "expected",
    )


def main():
    image_path = IMAGE_DIRECTORY / f"array-{run_vdarray('--version').stdout.split()[-1]}.tar.xz"
    if image_path.exists():
        raise SystemExit(f"{image_path} exists; an image is never replaced, so raise the version first")
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster()
        cleanup.callback(cluster.destroy)
        expected_directory = cluster.scratch_directory / "expected"
        expected_directory.mkdir()
        fill_array(cluster, expected_directory)
        write_image(cluster, image_path)
    print(f"wrote {image_path}: {image_path.stat().st_size} bytes")


if __name__ == "__main__":
    main()
