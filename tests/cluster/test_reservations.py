"""NVMe reservations: the commands' semantics, their enforcement and durability, and the administrator's view."""

import errno
import json
import struct

import nbd
import pytest

from admin_requests import send_request
from harness import CONTROLLERS
from nvme_host import (LBA_SIZE, Association, encode_command, encode_read, encode_write, get_subsystem_nqn,
                       receive_completion)

FLUSH, WRITE_ZEROES, DATASET_MANAGEMENT = 0x00, 0x08, 0x09
REGISTER, REPORT, ACQUIRE, RELEASE = 0x0D, 0x0E, 0x11, 0x15
SUCCESS, INVALID_FIELD, INTERNAL_ERROR, INVALID_NAMESPACE = 0x00, 0x02, 0x06, 0x0B
INVALID_SGL_LENGTH, INCONSISTENT_HOST_ID, ABORTED_BY_PREEMPTION, CONFLICT = 0x0F, 0x18, 0x1B, 0x83
WRITE_EXCLUSIVE, EXCLUSIVE_ACCESS, REGISTRANTS_ONLY, ALL_REGISTRANTS = 1, 2, 3, 5
UNREGISTER, REPLACE, IGNORE_KEY = 1, 2, 8
BLOCK = bytes(LBA_SIZE)


class ReservingHost(Association):
    """Its key equals its number, unless a test replaces it."""

    def __init__(self, cluster, volume_id, number, controller=0, host_id=None):
        super().__init__(cluster.get_node(controller)["nvme_port"], get_subsystem_nqn(cluster),
                         f"nqn.2027-01.test:host-{number}", host_id=host_id or bytes([number]) * 16)
        self.volume_id = volume_id
        self.key = number

    def send_command(self, opcode, dwords=(0, 0, 0), data=b""):
        return self.execute_io_command(encode_command(opcode, self.volume_id, dwords, data))[0]

    def send_keys(self, opcode, fields, *keys):
        return self.send_command(opcode, (fields, 0, 0), struct.pack(f"<{len(keys)}Q", *keys))

    def register_key(self):
        return self.send_keys(REGISTER, 0, 0, self.key)

    def acquire_reservation(self, reservation_type):
        return self.send_keys(ACQUIRE, reservation_type << 8, self.key, 0)

    def preempt_key(self, key, reservation_type=WRITE_EXCLUSIVE):
        return self.send_keys(ACQUIRE, reservation_type << 8 | 2, self.key, key)

    def release_reservation(self, reservation_type):
        return self.send_keys(RELEASE, reservation_type << 8, self.key)

    def get_report(self):
        """Returns the generation, the type, and whether each key is that of a holder."""
        size = 8192
        command = encode_command(REPORT, self.volume_id, (size // 4 - 1, 1, 0), transfer_size=size)
        status, _, data = self.execute_io_command(command, size)
        generation, reservation_type, count, persists = struct.unpack_from("<IBH2xB", data)
        assert (status, persists) == (SUCCESS, 1)
        entries = [struct.unpack_from("<2xB5xQ", data, 64 * (index + 1)) for index in range(count)]
        return generation, reservation_type, {key: bool(is_holder) for is_holder, key in entries}

    def probe_access(self):
        """Returns "r" if it may read, followed by "w" if it may write."""
        read_status = self.execute_io_command(encode_read(self.volume_id, LBA_SIZE), LBA_SIZE)[0]
        (write_status,) = {self.execute_io_command(encode_write(self.volume_id, BLOCK))[0],
                           self.send_command(WRITE_ZEROES), self.send_command(FLUSH),
                           self.send_command(DATASET_MANAGEMENT, (0, 4, 0), struct.pack("<4xIQ", 1, 0))}
        return {SUCCESS: "r", CONFLICT: ""}[read_status] + {SUCCESS: "w", CONFLICT: ""}[write_status]


def probe_nbd_access(cluster, volume, controller=0):
    access = ""
    with cluster.open_volume(volume, controller) as handle:
        for letter, run_request in [("r", lambda: handle.pread(LBA_SIZE, 0)), ("w", lambda: handle.pwrite(BLOCK, 0))]:
            try:
                run_request()
                access += letter
            except nbd.Error as error:
                assert error.errnum == errno.EPERM
    return access


def create_volume(cluster, name):
    return cluster.create_volumes(name)[0]["id"]


@pytest.fixture
def volume(request):
    return request.node.name.translate(str.maketrans("[]", "--"))[-40:].strip("-_")


@pytest.fixture
def hosts(shared_cluster, volume):
    """Three hosts on alternating controllers, of which the first two are registered."""
    volume_id = create_volume(shared_cluster, volume)
    hosts = [ReservingHost(shared_cluster, volume_id, number, number % 2) for number in (1, 2, 3)]
    assert [host.register_key() for host in hosts[:2]] == [SUCCESS, SUCCESS]
    yield hosts
    for host in hosts:
        host.close()


@pytest.mark.parametrize("reservation_type, registrant_access, other_access",
                         [(1, "r", "r"), (2, "", ""), (3, "rw", "r"), (4, "rw", ""), (5, "rw", "r"), (6, "rw", "")])
def test_each_type_admits_only_its_hosts(shared_cluster, volume, hosts, reservation_type, registrant_access,
                                         other_access):
    shared_cluster.create_volumes(f"unreserved-{reservation_type}")
    assert hosts[0].acquire_reservation(reservation_type) == SUCCESS
    assert [host.probe_access() for host in hosts] == ["rw", registrant_access, other_access]
    assert [probe_nbd_access(shared_cluster, volume, index) for index in (0, 1)] == [other_access] * 2
    assert probe_nbd_access(shared_cluster, f"unreserved-{reservation_type}") == "rw"
    expected_report = (2, reservation_type, {1: True, 2: reservation_type >= ALL_REGISTRANTS})
    assert [host.get_report() for host in hosts] == [expected_report] * 3
    assert hosts[0].release_reservation(reservation_type) == SUCCESS
    assert [host.probe_access() for host in hosts] + [probe_nbd_access(shared_cluster, volume)] == ["rw"] * 4


def test_registration_checks_the_keys(hosts):
    first, second, third = hosts
    assert first.register_key() == SUCCESS
    assert first.send_keys(REGISTER, 0, 0, 9) == CONFLICT
    assert [first.send_keys(REGISTER, action, 9, 8) for action in (UNREGISTER, REPLACE)] == [CONFLICT] * 2
    assert third.send_keys(REGISTER, REPLACE, 0, 7) == CONFLICT
    assert third.send_keys(REGISTER, REPLACE | IGNORE_KEY, 0, 7) == SUCCESS
    assert first.send_keys(REGISTER, REPLACE, 1, 9) == SUCCESS
    assert second.acquire_reservation(WRITE_EXCLUSIVE) == SUCCESS
    assert first.get_report() == (5, WRITE_EXCLUSIVE, {9: False, 2: True, 7: False})
    assert second.send_keys(REGISTER, UNREGISTER, 2, 0) == SUCCESS
    assert third.send_keys(REGISTER, REPLACE, 7, 0) == SUCCESS
    assert first.get_report() == (7, 0, {9: False})


def test_only_the_holder_acquires_again_or_releases(hosts):
    first, second, third = hosts
    assert third.acquire_reservation(WRITE_EXCLUSIVE) == CONFLICT
    assert [first.acquire_reservation(kind) for kind in (1, 1, 2)] == [SUCCESS, SUCCESS, CONFLICT]
    assert second.acquire_reservation(WRITE_EXCLUSIVE) == CONFLICT
    assert [host.release_reservation(EXCLUSIVE_ACCESS) for host in hosts] == [INVALID_FIELD, SUCCESS, CONFLICT]
    assert third.get_report() == (2, WRITE_EXCLUSIVE, {1: True, 2: False})
    assert [host.send_keys(RELEASE, 1, host.key) for host in (third, second)] == [CONFLICT, SUCCESS]
    assert third.get_report() == (3, 0, {})


def test_preemption_takes_the_reservation_only_with_the_key_of_its_holder(hosts):
    first, second, third = hosts
    assert [third.register_key(), first.acquire_reservation(REGISTRANTS_ONLY)] == [SUCCESS] * 2
    assert [second.preempt_key(key) for key in (0, 9, 3)] == [INVALID_FIELD, CONFLICT, SUCCESS]
    assert (third.probe_access(), third.get_report()) == ("r", (4, REGISTRANTS_ONLY, {1: True, 2: False}))
    assert second.preempt_key(1, EXCLUSIVE_ACCESS) == SUCCESS
    assert (first.probe_access(), first.preempt_key(2)) == ("", CONFLICT)
    assert second.preempt_key(2, WRITE_EXCLUSIVE) == SUCCESS
    assert first.get_report() == (6, WRITE_EXCLUSIVE, {2: True})


def test_a_reservation_of_all_registrants_lasts_until_the_last_one_leaves(hosts):
    first, second, third = hosts
    assert [host.acquire_reservation(ALL_REGISTRANTS) for host in hosts] == [SUCCESS, SUCCESS, CONFLICT]
    assert [first.send_keys(REGISTER, UNREGISTER, 1, 0), third.register_key()] == [SUCCESS] * 2
    assert first.get_report()[1:] == (ALL_REGISTRANTS, {2: True, 3: True})
    assert third.preempt_key(0, ALL_REGISTRANTS) == SUCCESS
    assert first.get_report()[1:] == (ALL_REGISTRANTS, {3: True})
    assert third.send_keys(REGISTER, UNREGISTER, 3, 0) == SUCCESS
    assert first.get_report()[1:] == (0, {})


def test_a_registrant_is_an_nqn_with_a_host_id_on_any_path(shared_cluster, hosts):
    assert hosts[0].acquire_reservation(WRITE_EXCLUSIVE) == SUCCESS
    for number, id_byte, expected_access in [(1, 1, "rw"), (1, 2, "r"), (2, 1, "r")]:
        with ReservingHost(shared_cluster, hosts[0].volume_id, number, 0, bytes([id_byte]) * 16) as host:
            assert host.probe_access() == expected_access


def test_preemption_aborts_a_write_that_awaits_its_data(shared_cluster, volume, hosts):
    first, second, _ = hosts
    assert second.acquire_reservation(WRITE_EXCLUSIVE) == SUCCESS
    second.start_data_transfer(second.volume_id, LBA_SIZE)
    assert [first.preempt_key(2), first.release_reservation(WRITE_EXCLUSIVE)] == [SUCCESS] * 2
    second.io_queue.sendall(b"\xff" * LBA_SIZE)
    assert receive_completion(second.io_queue)[0] == ABORTED_BY_PREEMPTION
    assert shared_cluster.read_volume(volume, LBA_SIZE) == BLOCK
    assert second.probe_access() == "rw"


def test_invalid_commands_change_nothing(shared_cluster, hosts):
    first = hosts[0]
    for opcode, fields, keys in [(REGISTER, 3, (1, 1)), (REGISTER, 1 << 30, (0, 1)), (REGISTER, 0, (0, 0)),
                                 (ACQUIRE, 0, (1, 0)), (ACQUIRE, 7 << 8, (1, 0)), (ACQUIRE, 1 << 8 | 3, (1, 2)),
                                 (ACQUIRE, 1 << 8 | IGNORE_KEY, (1, 0)), (RELEASE, 1 << 8 | 2, (1,))]:
        assert first.send_keys(opcode, fields, *keys) == INVALID_FIELD, (opcode, fields)
    assert first.send_keys(ACQUIRE, 1 << 8, 1) == INVALID_SGL_LENGTH
    for dwords, expected_status in [((15, 0, 0), INCONSISTENT_HOST_ID), ((2**32 - 1, 1, 0), INVALID_SGL_LENGTH)]:
        command = encode_command(REPORT, first.volume_id, dwords, transfer_size=64)
        assert first.execute_io_command(command, 64)[0] == expected_status
    shared_cluster.run_cli("host", "add", "ungranted", "--nqn", "nqn.2027-01.test:host-4")
    with ReservingHost(shared_cluster, first.volume_id, 4) as ungranted:
        assert ungranted.register_key() == INVALID_NAMESPACE
    assert first.get_report() == (2, 0, {1: False, 2: False})


def test_a_full_table_of_registrants_still_allows_preemption(shared_cluster, hosts):
    for number in range(10, 73):
        with ReservingHost(shared_cluster, hosts[0].volume_id, number) as host:
            assert host.register_key() == (SUCCESS if number < 72 else INTERNAL_ERROR)
    assert [hosts[0].preempt_key(10), hosts[2].register_key()] == [SUCCESS] * 2


def test_snapshots_and_clones_have_no_reservation_and_a_rollback_keeps_it(shared_cluster, volume, hosts):
    assert hosts[0].acquire_reservation(EXCLUSIVE_ACCESS) == SUCCESS
    shared_cluster.run_cli("snapshot", "create", "old", volume)
    assert shared_cluster.read_volume(f"{volume}@old", LBA_SIZE) == BLOCK
    shared_cluster.run_cli("volume", "clone", f"{volume}@old", "clone")
    assert probe_nbd_access(shared_cluster, "clone") == "rw"
    shared_cluster.run_cli("volume", "rollback", f"{volume}@old", "--force")
    assert [host.probe_access() for host in hosts] == ["rw", "", ""]


def test_an_administrator_sees_and_clears_a_reservation(cluster):
    volume_id = create_volume(cluster, "data")
    cluster.run_cli("host", "add", "db", "--nqn", "nqn.2027-01.test:host-1")
    cluster.run_cli("host", "grant", "db", "data")
    with ReservingHost(cluster, volume_id, 1) as host:
        assert [host.register_key(), host.acquire_reservation(WRITE_EXCLUSIVE)] == [SUCCESS] * 2
    host_id = "01010101-0101-0101-0101-010101010101"
    expected_row = ["data", "write-exclusive", "db", host_id, "0x1", "yes"]
    assert cluster.run_cli("reservation", "list").stdout.splitlines()[1].split() == expected_row
    assert cluster.run_json("reservation", "list") == [cluster.run_json("reservation", "show", "data")]
    assert "missing" in cluster.get_cli_error("reservation", "clear", "missing")
    headers = {"Base-Catalog-Version": cluster.make_api_headers(0)["Base-Catalog-Version"]}
    path = "/v1/volumes/data/nvme-reservation/clear"
    http_status, text = send_request(cluster, "POST", path, {"generation": 0}, extra_headers=headers)
    assert http_status == 412 and "generation 1" in json.loads(text)["error"]
    assert probe_nbd_access(cluster, "data") == "r"
    for _ in range(2):
        assert cluster.run_json("reservation", "clear", "data")["generation"] == 2
    assert (probe_nbd_access(cluster, "data"), cluster.run_json("reservation", "list")) == ("rw", [])


def test_a_reservation_survives_a_power_cut(cluster):
    volume_id = create_volume(cluster, "data")
    with ReservingHost(cluster, volume_id, 1) as host:
        assert [host.register_key(), host.acquire_reservation(WRITE_EXCLUSIVE)] == [SUCCESS] * 2
    cluster.stop()
    cluster.start()
    with ReservingHost(cluster, volume_id, 1, 1) as holder, ReservingHost(cluster, volume_id, 2) as other:
        assert (holder.probe_access(), other.probe_access()) == ("rw", "r")
        assert other.get_report() == (1, WRITE_EXCLUSIVE, {1: True})


@pytest.mark.parametrize("paused_controller", [0, 1])
def test_a_write_held_by_a_paused_controller_does_not_follow_the_preemption(cluster, paused_controller):
    volume_id = next(volume["id"] for volume in cluster.create_volumes("a", "b")
                     if cluster.list_volumes()[volume["name"]]["owner"] == CONTROLLERS[paused_controller])
    with (ReservingHost(cluster, volume_id, 1, paused_controller) as victim,
          ReservingHost(cluster, volume_id, 2, 1 - paused_controller) as survivor):
        assert [victim.register_key(), survivor.register_key(), victim.acquire_reservation(1)] == [SUCCESS] * 3
        victim.write_data(volume_id, BLOCK)
        cluster.pause_nodes(paused_controller)
        victim.io_queue.sendall(encode_write(volume_id, b"\xff" * LBA_SIZE))
        assert survivor.preempt_key(1) == SUCCESS
        cluster.resume_nodes(paused_controller)
        cluster.wait_until_healthy()
        assert survivor.read_data(volume_id, LBA_SIZE, 0) == BLOCK
    with ReservingHost(cluster, volume_id, 1, paused_controller) as victim:
        assert victim.probe_access() == "r"
