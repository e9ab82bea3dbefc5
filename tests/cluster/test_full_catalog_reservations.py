"""NVMe registrations are not checked against the catalog's provisioning limit, so hosts can take the 48 KiB that
docs/hosts.md keeps for NBD sessions. On a catalog that is provisioned to its limit, 4 hosts that register on each of
their volumes use up that reserve, and every new NBD connection is then refused.
"""

import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from nbd_host import connect_host, register_host
from nvme_host import Association, encode_command, get_subsystem_nqn
from test_reservations import REGISTER, SUCCESS

HOST_COUNT, SHARED_VOLUME_COUNT, CONNECTION_COUNT = 4, 800, 32


def fill_catalog(cluster):
    """Creates volumes with large labels until the array refuses one of about 1 KiB."""
    labels = [f"--label=key-{index}={'x' * 250}" for index in range(4)]
    first_index, volume_count = 0, 1024
    while volume_count > 0:
        names = [f"filler-{first_index + index}" for index in range(volume_count)]
        result = cluster.run_cli("volume", "create", *names, "--size", "1MiB", *labels, check=False)
        if result.returncode == 0:
            first_index += volume_count
        else:
            assert "the catalog would take" in result.stderr
            volume_count //= 2


def register_keys(port, subsystem_nqn, number, volume_ids):
    """Returns the number of registrations. A refusal would keep the promise."""
    keys = struct.pack("<2Q", 0, number)
    with Association(port, subsystem_nqn, f"nqn.2027-01.test:host-{number}", host_id=bytes([number]) * 16) as host:
        return sum(host.execute_io_command(encode_command(REGISTER, volume_id, data=keys))[0] == SUCCESS
                   for volume_id in volume_ids)


@pytest.mark.xfail(strict=False, reason="see the known issues in README.md")
def test_registrations_leave_room_for_nbd_sessions(isolated_network, cluster):
    names = [f"volume-{index}" for index in range(SHARED_VOLUME_COUNT)]
    volume_ids = [volume["id"] for volume in cluster.create_volumes(*names)]
    register_host(cluster, *names[-10:])
    for number in range(1, HOST_COUNT + 1):
        cluster.run_cli("host", "add", f"node-{number}", "--nqn", f"nqn.2027-01.test:host-{number}")
        cluster.run_cli("host", "grant", f"node-{number}", *names)
    fill_catalog(cluster)
    target = cluster.get_node(0)["nvme_port"], get_subsystem_nqn(cluster)
    with ThreadPoolExecutor(HOST_COUNT * CONNECTION_COUNT) as executor:
        counts = [executor.submit(register_keys, *target, number, volume_ids[index::CONNECTION_COUNT])
                  for number in range(1, HOST_COUNT + 1) for index in range(CONNECTION_COUNT)]
    print("registration_count:", sum(count.result() for count in counts))
    cluster.wait_until_healthy()
    errors = []
    for name in names[-10:]:
        try:
            connect_host(cluster, name).pwrite(bytes(4096), 0)
        except nbd.Error as error:
            errors.append(str(error))
    assert not errors, f"{len(errors)} of 10 NBD connections failed: {errors[0]}"
