"""A write that a host abandoned on one path never lands after the host's newer write on another."""

import contextlib
import socket
import struct

import nbd
import pytest

from harness import CONTROLLERS
from nvme_host import TIMEOUT_SECONDS, create_association, encode_write

NBD_REQUEST_MAGIC, NBD_WRITE = 0x25609513, 1
INITIAL_DATA, ABANDONED_DATA, NEWER_DATA, UNRELATED_DATA = (bytes([byte]) * 4096 for byte in (1, 2, 3, 4))
# The two volumes of a test have different owners, so each path is tried as the owner's and as the forwarder's.
PATHS = pytest.mark.parametrize("old_path, new_path", [(0, 1), (1, 0), (0, 0)])


def create_volume_on_each_controller(cluster, prefix):
    cluster.create_volumes(*(f"{prefix}-{index}" for index in range(4)))
    volumes = {volume["owner"]: volume for name, volume in cluster.list_volumes().items() if name.startswith(prefix)}
    return [volumes[name] for name in CONTROLLERS]


def assert_newer_data_remains(cluster, volumes):
    for volume in volumes:
        for controller in (0, 1):
            assert cluster.read_volume(volume["name"], len(NEWER_DATA), controller=controller) == NEWER_DATA


@PATHS
@pytest.mark.parametrize("early_size", [0, 2000], ids=["whole write late", "end of write late"])
def test_nvme_write_delivered_late_with_both_controllers_healthy(shared_cluster, old_path, new_path, early_size):
    volumes = create_volume_on_each_controller(shared_cluster, f"nvme-{old_path}-{new_path}-{early_size}")
    for volume in volumes:
        abandoned_write = encode_write(volume["id"], ABANDONED_DATA)
        with create_association(shared_cluster, old_path) as old, create_association(shared_cluster, new_path) as new:
            old.write_data(volume["id"], INITIAL_DATA)
            old.io_queue.sendall(abandoned_write[:early_size])
            new.write_data(volume["id"], NEWER_DATA)
            old.io_queue.sendall(abandoned_write[early_size:])
            assert old.wait_for_input() is old.admin_queue, "expected a challenge, not a completion"
            assert_newer_data_remains(shared_cluster, [volume])
    assert_newer_data_remains(shared_cluster, volumes)


@contextlib.contextmanager
def send_altered_payload(connection):
    """Imitates a zero-copy send of NEWER_DATA that stalls during the block, after which its buffer has been reused."""
    early_size = 2000
    connection.sendall(NEWER_DATA[:early_size])
    yield
    connection.sendall(UNRELATED_DATA[early_size:])


@PATHS
@pytest.mark.parametrize("transfer", ["capsule", "r2t"])
def test_nvme_payload_that_changes_after_the_retry_is_not_applied(shared_cluster, old_path, new_path, transfer):
    volumes = create_volume_on_each_controller(shared_cluster, f"altered-{transfer}-{old_path}-{new_path}")
    for volume in volumes:
        with create_association(shared_cluster, old_path) as old, create_association(shared_cluster, new_path) as new:
            old.write_data(volume["id"], INITIAL_DATA)
            if transfer == "capsule":
                old.io_queue.sendall(encode_write(volume["id"], NEWER_DATA).removesuffix(NEWER_DATA))
            else:
                old.start_data_transfer(volume["id"], len(NEWER_DATA))
            with send_altered_payload(old.io_queue):
                new.write_data(volume["id"], NEWER_DATA)
            assert old.wait_for_input() is old.admin_queue, "expected a challenge, not a completion"
    assert_newer_data_remains(shared_cluster, volumes)


@PATHS
def test_nbd_payload_that_changes_after_the_retry_is_not_applied(shared_cluster, old_path, new_path):
    volumes = create_volume_on_each_controller(shared_cluster, f"altered-nbd-{old_path}-{new_path}")
    for volume in volumes:
        export = volume["name"] + "%3Fclient=host&generation="
        with shared_cluster.open_volume(export + "1", old_path) as old:
            old.pwrite(INITIAL_DATA, 0)
            with socket.fromfd(old.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as connection:
                connection.settimeout(TIMEOUT_SECONDS)
                connection.sendall(struct.pack(">I2xH16xI", NBD_REQUEST_MAGIC, NBD_WRITE, len(NEWER_DATA)))
                with contextlib.suppress(ConnectionError):
                    with send_altered_payload(connection):
                        shared_cluster.write_volume(export + "2", NEWER_DATA, controller=new_path)
                    connection.recv(1, socket.MSG_PEEK)  # Waits until the write is answered or the connection closes.
    assert_newer_data_remains(shared_cluster, volumes)


def test_nvme_host_can_alternate_between_live_paths(shared_cluster):
    volume = create_volume_on_each_controller(shared_cluster, "alternating")[0]
    with create_association(shared_cluster, 0) as first, create_association(shared_cluster, 1) as second:
        for index, association in enumerate([first, second] * 3):
            data = bytes([index]) * 512
            association.write_data(volume["id"], data)
            assert shared_cluster.read_volume(volume["name"], len(data)) == data


@PATHS
def test_nbd_write_of_an_older_generation_with_both_controllers_healthy(shared_cluster, old_path, new_path):
    volumes = create_volume_on_each_controller(shared_cluster, f"nbd-{old_path}-{new_path}")
    for volume in volumes:
        export = volume["name"] + "%3Fclient=host&generation="
        with shared_cluster.open_volume(export + "1", old_path) as old:
            old.pwrite(INITIAL_DATA, 0)
            shared_cluster.write_volume(export + "2", NEWER_DATA, controller=new_path)
            with pytest.raises(nbd.Error):
                old.pwrite(ABANDONED_DATA, 0)
    assert_newer_data_remains(shared_cluster, volumes)


@pytest.mark.parametrize("old_path", [0, 1])
def test_writes_queued_at_a_frozen_controller_are_dropped_when_it_resumes(cluster, old_path):
    nvme_volumes = create_volume_on_each_controller(cluster, "nvme")
    nbd_volumes = create_volume_on_each_controller(cluster, "nbd")
    with contextlib.ExitStack() as stack:
        old, new = (stack.enter_context(create_association(cluster, path)) for path in (old_path, 1 - old_path))
        handles = [stack.enter_context(cluster.open_volume(volume["name"], old_path)) for volume in nbd_volumes]
        for volume, handle in zip(nvme_volumes, handles):
            old.write_data(volume["id"], INITIAL_DATA)
            handle.pwrite(INITIAL_DATA, 0)

        cluster.pause_nodes(CONTROLLERS[old_path])
        abandoned_buffer = nbd.Buffer.from_bytearray(bytearray(ABANDONED_DATA))
        for volume, handle in zip(nvme_volumes, handles):
            old.io_queue.sendall(encode_write(volume["id"], ABANDONED_DATA))
            handle.aio_pwrite(abandoned_buffer, 0)
        # The first write needs a takeover. Anonymous NBD clients are protected only from then on.
        for index in (old_path, 1 - old_path):
            new.write_data(nvme_volumes[index]["id"], NEWER_DATA)
            cluster.write_volume(nbd_volumes[index]["name"], NEWER_DATA, controller=1 - old_path)
        cluster.resume_nodes(CONTROLLERS[old_path])
        cluster.wait_until_healthy()
        assert_newer_data_remains(cluster, nvme_volumes + nbd_volumes)

    cluster.stop()
    cluster.start()
    assert_newer_data_remains(cluster, nvme_volumes + nbd_volumes)
