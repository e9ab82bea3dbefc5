"""An NVMe write that is sent after a grant has succeeded fails with Invalid Namespace and Do Not Retry.

Trigger: a volume of the leader is revoked and granted again through the admin API, while the follower is paused for
0.6 s. The host then sends a write on its path to the follower, which resumes.

Expected: the write succeeds, because it began under the new grant. With --control the follower is not paused.
"""
import json
import struct
import time
import urllib.error
import urllib.request

from clients_support import IS_CONTROL, create_volume_on_each_controller, harness, run_cluster, run_main
import nvme_host

TRIAL_COUNT, BLOCK = 3, bytes(4096)


def change_grant(cluster, controller, headers, verb, volume_name):
    """Finds the current catalog version by increments, because a status would wait for the paused follower."""
    url = f"{cluster.get_admin_url(controller)}/v1/hosts/db1/{verb}"
    body = json.dumps({"volumes": [volume_name]}).encode()
    for _ in range(10):
        try:
            with harness.HTTP_OPENER.open(urllib.request.Request(url, body, headers), timeout=30) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            assert error.code == 412, error.read()
            headers["Base-Catalog-Version"] += 1
    raise AssertionError(f"no base version up to {headers['Base-Catalog-Version']} was accepted")


def detect_fault():
    with run_cluster({"array.failure_timeout": "30s"}) as cluster:
        leader_index = 0 if "leading view" in cluster.read_log("controller-0") else 1
        follower = harness.CONTROLLERS[1 - leader_index]
        volume = create_volume_on_each_controller(cluster)[leader_index]
        cluster.run_cli("host", "add", "db1", "--nqn", nvme_host.HOST_NQN)
        cluster.run_cli("host", "grant", "db1", volume["name"])
        association, statuses = nvme_host.create_association(cluster, follower), []
        namespace_id = volume["id"]
        for _ in range(TRIAL_COUNT):
            association.write_data(namespace_id, BLOCK)
            headers = cluster.make_api_headers(leader_index)
            if not IS_CONTROL:
                cluster.pause_nodes(follower)
            for verb in ("revoke", "grant"):
                host = change_grant(cluster, leader_index, headers, verb, volume["name"])
            namespace_id = host["namespace_ids"][volume["name"]]
            association.io_queue.sendall(nvme_host.encode_write(namespace_id, BLOCK))
            cluster.resume_nodes(follower)
            statuses.append(struct.unpack("<22xH", nvme_host.receive_exactly(association.io_queue, 24))[0])
            time.sleep(1)
        print(f"statuses of the writes: {list(map(hex, statuses))}, expected 0x0")
        return any(statuses)


run_main(detect_fault)
