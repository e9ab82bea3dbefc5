"""A command that affects I/O returns only once the follower, which owns the volume, has its change."""

from concurrent.futures import ThreadPoolExecutor, wait

from admin_requests import fetch_json, send_request
from harness import CONTROLLERS, wait_until
from nvme_host import HOST_NQN

EARLY_REPLY_SECONDS = 0.3  # A slow machine can only hide an early reply.


def test_changes_that_affect_io_wait_for_a_follower_whose_catalog_is_delayed(make_cluster):
    cluster = make_cluster().start({"array.failure_timeout": "60s"})
    leader, follower = CONTROLLERS[::1 if cluster.get_status()["controllers"][0]["is_leader"] else -1]
    cluster.create_volumes("first", "second")
    name = wait_until(lambda: next((name for name, volume in cluster.list_volumes().items()
                                    if volume["owner"] == follower), None), "the follower owns a volume")
    cluster.run_cli("snapshot", "create", "old", name)
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    secret_id = cluster.run_json("host", "add-secret", "db")["id"]
    cluster.run_cli("host", "grant", "db", name)
    requests = [
        ("PATCH", f"/v1/volumes/{name}", {"size_bytes": 2 << 30}),
        ("PATCH", f"/v1/volumes/{name}", {"iops_limit": 1000}),
        ("POST", "/v1/rollbacks?force=true", {"snapshots": [f"{name}@old"]}),
        ("POST", f"/v1/volumes/{name}/nvme-reservation/clear", {}),
        ("PATCH", "/v1/hosts/db", {"multi_conn": True}),
        ("POST", "/v1/hosts/db/add-secret", {}),
        ("POST", "/v1/hosts/db/remove-secret", {"id": secret_id}),
        ("POST", "/v1/hosts/db/revoke", {"volumes": [name]}),
        ("POST", "/v1/apply", {"hosts": [{"name": "db", "nqn": HOST_NQN, "multi_conn": False}]}),
        ("DELETE", f"/v1/volumes/{name}?force=true", None),
        ("POST", f"/v1/deleted-volumes/{name}/undelete", {}),
    ]

    def get_catalog_version():
        return fetch_json(cluster, "/v1/status", node=leader)["catalog_version"]

    def send_change(method, path, body):
        while (reply := send_request(cluster, method, path, body, leader))[0] == 412:  # Its base version has expired.
            pass
        return reply

    early_requests = []
    with ThreadPoolExecutor(1) as executor:
        for request in requests:
            version = get_catalog_version()
            cluster.pause_nodes(follower)
            try:
                reply = executor.submit(send_change, *request)
                wait_until(lambda: reply.done() or get_catalog_version() > version, "the request has arrived")
                if wait([reply], EARLY_REPLY_SECONDS).done:
                    early_requests.append(request)
            finally:
                cluster.resume_nodes(follower)
            assert reply.result()[0] == 200, (request, reply.result())
    assert early_requests == []
