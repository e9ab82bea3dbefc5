"""An NVMe host's waiting requests are executed after `host revoke`, on the data of the volume's next host.

Trigger: the volume has `volume limit --iops 5`, and the old host has 20 reads and writes waiting. The operator revokes
its grant and grants the volume to a new host, which writes through the other controller. Nothing fails.

Expected: as over NBD, requests that have not started are dropped or fail, so the old host neither reads nor overwrites
the new host's data. With --control the volume has no limit, so nothing waits.
"""
import struct

from clients_support import IS_CONTROL, run_cluster, run_main
from nvme_host import (READ_DATA, Association, encode_read, encode_write, get_namespace_id, get_subsystem_nqn,
                       receive_exactly)

OLD_DATA, NEW_DATA = b"old host".ljust(4096), b"new host".ljust(4096)
PAIR_COUNT = 10


def receive_read_data(queue, command_count):
    """Returns the data of the reads among the next command_count commands that complete."""
    blocks = []
    try:
        while command_count:
            pdu_type, size = struct.unpack("<B15xI4x", receive_exactly(queue, 24))
            if pdu_type == READ_DATA:
                blocks.append(receive_exactly(queue, size))
            else:
                command_count -= 1
    except ConnectionError:
        pass
    return blocks


def detect_fault():
    with run_cluster() as cluster:
        volume_id = cluster.create_volumes("data")[0]["id"]
        hosts = []
        for index, name in enumerate(["old", "new"]):
            cluster.run_cli("host", "add", name, "--nqn", nqn := f"nqn.2027-01.test:{name}")
            hosts.append(Association(cluster.get_node(index)["nvme_port"], get_subsystem_nqn(cluster), nqn))
        old_host, new_host = hosts
        cluster.run_cli("host", "grant", "old", "data")
        old_host.write_data(volume_id, OLD_DATA)
        cluster.run_cli("volume", "limit", "data", "--iops", 0 if IS_CONTROL else 5)
        for command_id, pdu in enumerate(
            [encode_read(volume_id, 4096), encode_write(volume_id, OLD_DATA[:512])] * PAIR_COUNT
        ):
            old_host.io_queue.sendall(pdu[:10] + struct.pack("<H", command_id) + pdu[12:])

        cluster.run_cli("host", "revoke", "old", "data")
        cluster.run_cli("host", "grant", "new", "data")
        namespace_id = get_namespace_id(cluster, "new", "data")
        new_host.write_data(namespace_id, NEW_DATA[:512] * 8)

        disclosed_count = sum(b"new host" in block for block in receive_read_data(old_host.io_queue, 2 * PAIR_COUNT))
        sector = new_host.read_data(namespace_id, 512, 0)
        print(
            f"{disclosed_count} reads of the revoked host returned the new host's data; "
            f"the new host reads {sector.strip()}"
        )
        return disclosed_count > 0 or sector != NEW_DATA[:512]


run_main(detect_fault)
