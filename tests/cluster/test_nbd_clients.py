"""Stock NBD clients against an array of real processes."""

import random
import subprocess

import nbd
import pytest

from harness import CONTROLLERS, GIB, KIB, MIB, run_command

IMAGE_SIZE = 8 * MIB


def create_sparse_image(path, seed):
    with path.open("wb") as image:
        image.truncate(IMAGE_SIZE)
        for offset, size in [(0, 512), (MIB + 512, 3 * MIB), (IMAGE_SIZE - 64 * KIB, 64 * KIB)]:
            image.seek(offset)
            image.write(random.Random(seed + offset).randbytes(size))
    return path


def run_fio(uri, *options):
    job = ["--name=verify", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bsrange=512-128k", "--iodepth=16"]
    run_command("fio", *job, f"--size={IMAGE_SIZE}", "--verify=crc32c", "--verify_state_save=0", *options)


def run_qemu_io(uri, *commands):
    run_command("qemu-io", "--format=raw", *(f"--cmd={command}" for command in commands), uri)


def write_with_each_client(cluster, controller, image):
    def get_uri(client):
        return cluster.get_nbd_uri(f"{client}-{controller}", controller)

    run_fio(get_uri("fio"), "--do_verify=0", "--fsync=8")
    run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, get_uri("qemu-img"))
    run_command("nbdcopy", "--flush", image, get_uri("nbdcopy"))
    run_qemu_io(get_uri("qemu-io"), "write -P 1 0 4M", "write -f -P 2 512 1k", "write -z 1M 1536", "discard 2M 1M")


def verify_with_each_client(cluster, writing_controller, image):
    def get_uri(client):
        return cluster.get_nbd_uri(f"{client}-{writing_controller}", 1 - writing_controller)

    run_fio(get_uri("fio"), "--verify_only")
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image, get_uri("qemu-img"))
    copy = cluster.scratch_directory / "copy.img"
    run_command("nbdcopy", get_uri("nbdcopy"), copy)
    run_command("cmp", image, copy)
    patterns = [(1, 0, 512), (2, 512, KIB), (1, 1536, MIB - 1536), (0, MIB, 1536), (0, 2 * MIB, MIB), (1, 3 * MIB, MIB)]
    run_qemu_io(get_uri("qemu-io"), *(f"read -P {byte} {offset} {size}" for byte, offset, size in patterns))


def test_data_is_identical_through_the_other_controller_before_and_after_flush_and_restart(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "1h"})
    clients = ["fio", "qemu-img", "qemu-io", "nbdcopy"]
    cluster.create_volumes(*(f"{client}-{index}" for client in clients for index in (0, 1)), size=IMAGE_SIZE)
    images = [create_sparse_image(cluster.scratch_directory / f"{index}.img", index) for index in (0, 1)]

    def verify_all_volumes():
        for controller, image in enumerate(images):
            verify_with_each_client(cluster, controller, image)

    for controller, image in enumerate(images):
        write_with_each_client(cluster, controller, image)
    verify_all_volumes()
    cluster.wait_for_status(
        lambda status: all(node["unflushed_bytes"] > 0 for node in status["controllers"]), "both have unflushed writes"
    )

    cluster.stop()
    cluster.start({"store.flush_age": "200ms"})
    verify_all_volumes()
    cluster.wait_until_flushed()
    verify_all_volumes()
    cluster.stop()
    cluster.start()
    verify_all_volumes()


@pytest.mark.parametrize("controller", [0, 1])
def test_largest_request_succeeds_and_requests_outside_the_limits_harm_nothing(shared_cluster, controller):
    name = f"limits-{controller}"
    shared_cluster.create_volumes(name, size=GIB)
    data = random.Random(controller).randbytes(32 * MIB)
    with shared_cluster.open_volume(name, controller) as handle:
        assert [handle.get_block_size(kind) for kind in (nbd.SIZE_MINIMUM, nbd.SIZE_MAXIMUM)] == [512, 32 * MIB]
        assert handle.can_multi_conn() and handle.can_fua() and handle.can_trim() and handle.can_zero()
        handle.pwrite(data, 512)
        handle.set_strict_mode(0)
        for method, arguments, expected_errno in [
            (handle.pwrite, (bytes(32 * MIB + 512), 512), "EINVAL"),
            (handle.pwrite, (bytes(512), 513), "EINVAL"),
            (handle.pwrite, (bytes(KIB), GIB - 512), "ENOSPC"),
            (handle.pread, (32 * MIB + 512, 0), "EINVAL"),
            (handle.pread, (512, GIB), "EINVAL"),
            (handle.zero, (GIB, 512), "ENOSPC"),
            (handle.trim, (GIB, 512), "EINVAL"),
        ]:
            with pytest.raises(nbd.Error) as error:
                method(*arguments)
            assert error.value.errno == expected_errno
        is_intact = handle.pread(32 * MIB, 512) == data
        assert is_intact


@pytest.mark.parametrize("controller", [0, 1])
def test_block_status_follows_writes_and_trims(shared_cluster, controller):
    name = f"status-{controller}"
    shared_cluster.create_volumes(name, size=GIB)
    with shared_cluster.open_volume(name, controller) as handle:
        handle.pwrite(b"\1" * (3 * MIB), MIB)
        handle.trim(MIB, 2 * MIB)
    lines = run_command("nbdinfo", "--map", shared_cluster.get_nbd_uri(name, controller)).stdout.splitlines()
    extents = [(int(offset), int(size)) for offset, size, _, kind in map(str.split, lines) if kind == "data"]
    assert extents == [(MIB, MIB), (3 * MIB, MIB)]


def test_listing_shows_a_volume_as_soon_as_it_is_created(shared_cluster):
    shared_cluster.create_volumes("listed")
    for controller in (0, 1):
        assert 'export="listed"' in run_command("nbdinfo", "--list", shared_cluster.get_nbd_uri("", controller)).stdout


def test_uri_carries_a_client_generation(shared_cluster):
    shared_cluster.create_volumes("fenced")
    run_qemu_io(shared_cluster.get_nbd_uri("fenced%3Fclient=vm&generation=2"), "write -P 7 0 4k", "read -P 7 0 4k")
    with pytest.raises(nbd.Error, match="policy"):
        shared_cluster.read_volume("fenced%3Fclient=vm&generation=1", 512, controller=1)


@pytest.mark.parametrize("export", ["half-closed", "half-closed-generation%3Fclient=db&generation=1"])
def test_a_client_that_half_closes_after_its_disconnect_gets_every_reply(shared_cluster, export):
    shared_cluster.create_volumes(export.partition("%")[0])
    handle = nbd.NBD()
    handle.connect_uri(shared_cluster.get_nbd_uri(export))
    handle.pread(4096, 0)
    cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), index * 4096) for index in range(8)]
    handle.shutdown()
    assert all(handle.aio_command_completed(cookie) for cookie in cookies)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="see journal/host-failover-timeouts.md")
def test_qemu_leaves_a_silent_controller_within_10_seconds(cluster):
    cluster.create_volumes("data")
    server = f"server.type=inet,server.host=127.0.0.1,server.port={cluster.get_node(0)['nbd_port']}"
    command = ["qemu-io", "--image-opts", f"driver=nbd,{server},export=data,reconnect-delay=1"]
    with subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
        try:
            print("read 0 4k", file=qemu.stdin, flush=True)
            assert any("read 4096/4096" in line for line in qemu.stdout)
            cluster.pause_nodes(CONTROLLERS[0])
            qemu.communicate("read 0 4k\n", timeout=10)  # With one address, leaving the connection gives an error.
        except subprocess.TimeoutExpired:
            pytest.fail("the read has neither completed nor failed after 10 s")
        finally:
            qemu.kill()
