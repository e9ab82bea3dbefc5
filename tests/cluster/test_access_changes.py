"""Revocations, deletions and failed changes while a controller is paused or requests are waiting."""

import http.client
import re
import socket
import socketserver
import subprocess
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BINARY, CONTROLLERS, DRIVES, run_vdarray, wait_until
from nvme_host import HOST_NQN, create_association, encode_write, receive_result


@pytest.mark.parametrize("method, path, body", [("POST", "/grant", '{"volumes": ["data"]}'), ("DELETE", "", None)])
def test_a_change_whose_client_gave_up_on_a_paused_controller_is_discarded(cluster, method, path, body):
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    expected_hosts = cluster.run_json("host", "list")
    headers = cluster.make_api_headers(CONTROLLERS[1])
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.get_admin_url(CONTROLLERS[1])).netloc)
    cluster.pause_nodes(CONTROLLERS[1])
    cluster.wait_for_health("degraded")
    connection.request(method, "/v1/hosts/db" + path, body, headers)
    connection.close()
    cluster.resume_nodes(CONTROLLERS[1])
    cluster.wait_until_healthy()
    assert cluster.run_json("host", "list") == expected_hosts


def read_request(connection):
    with connection.makefile("rb") as stream:
        head = b"".join(iter(stream.readline, b"\r\n"))
        length = re.search(rb"Content-Length: (\d+)", head)
        return head + b"\r\n" + stream.read(int(length[1]) if length else 0)


def deliver_request(cluster, request, controller=0):
    """Returns the response. The connection stays open until then, as that of a proxy does."""
    with socket.create_connection(("127.0.0.1", cluster.get_node(controller)["admin_port"]), timeout=30) as connection:
        connection.sendall(request)
        with connection.makefile("rb") as stream:
            return stream.read()


def abandon_command(cluster, *arguments):
    """Runs a command through a proxy that withholds its change, kills the command, and returns that request."""
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.settimeout(30)
        url = "http://%s:%d" % proxy.getsockname()
        options = ["--endpoint", url, "--token-file", cluster.directory / "admin.token"]
        with subprocess.Popen([BINARY, *arguments, *options]) as command:
            while True:
                with proxy.accept()[0] as connection:
                    request = read_request(connection)
                    if not request.startswith(b"GET"):
                        command.kill()
                        return request
                    connection.sendall(deliver_request(cluster, request))


def test_an_abandoned_grant_that_is_delivered_after_its_revocation_is_discarded(cluster):
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    expected_hosts = cluster.run_json("host", "list")
    delayed_request = abandon_command(cluster, "host", "grant", "db", "data")
    cluster.run_cli("host", "revoke", "db", "data")
    response = deliver_request(cluster, delayed_request)
    assert cluster.run_json("host", "list") == expected_hosts
    assert response.startswith(b"HTTP/1.1 412")


@pytest.mark.parametrize("proxy_reply", [b"", b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n"],
                         ids=["closed", "gateway_timeout"])
def test_a_change_without_a_reply_does_not_apply_after_its_command_has_failed(cluster, proxy_reply):
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    delayed_requests = []

    class ProxyHandler(socketserver.BaseRequestHandler):
        def handle(self):
            request = read_request(self.request)
            is_delayed = request.startswith(b"POST /v1/hosts/db/grant")
            if is_delayed:
                delayed_requests.append(request)
            self.request.sendall(proxy_reply if is_delayed else deliver_request(cluster, request))

    def try_expire_grant():
        return "cannot apply later" in run_vdarray("host", "grant", "db", "data", *options, check=False).stderr

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler) as proxy, ThreadPoolExecutor(1) as executor:
        executor.submit(proxy.serve_forever)
        url = "http://%s:%d" % proxy.server_address
        options = ["--endpoint", url, "--token-file", cluster.directory / "admin.token"]
        try:
            wait_until(try_expire_grant, "the command expires its request", timeout=60)
        finally:
            proxy.shutdown()
    assert deliver_request(cluster, delayed_requests[-1]).startswith((b"HTTP/1.1 412", b"HTTP/1.1 503"))
    assert cluster.run_json("host", "list")[0]["volumes"] == []


@pytest.mark.parametrize("reversal", ["resume", "restart"])
def test_an_abandoned_drain_that_is_delivered_after_its_reversal_is_discarded(cluster, reversal):
    request = abandon_command(cluster, "host", "remove", "db")  # `controller drain` would bypass the proxy.
    request = request.replace(b"DELETE /v1/hosts/db", b"POST /v1/controller/drain")
    if reversal == "resume":
        cluster.run_cli("controller", "resume", CONTROLLERS[0])
    else:
        cluster.kill_nodes(CONTROLLERS[0])
        cluster.start_node(CONTROLLERS[0])
        cluster.wait_until_healthy()
    assert deliver_request(cluster, request).startswith(b"HTTP/1.1 412")
    assert cluster.get_status()["controllers"][0]["state"] == "up"


def test_an_abandoned_drain_without_a_base_status_id_is_discarded_after_its_reversal(cluster):
    request = abandon_command(cluster, "host", "remove", "db")  # `controller drain` would bypass the proxy.
    request = request.replace(b"DELETE /v1/hosts/db", b"POST /v1/controller/drain")
    request, header_count = re.subn(rb"Base-Status-Id: \S+\r\n", b"", request)
    assert header_count == 1
    cluster.run_cli("controller", "resume", CONTROLLERS[0])
    if (response := deliver_request(cluster, request)).startswith(b"HTTP/1.1 2"):
        pytest.fail(f"the abandoned drain was accepted: response={response}")


def test_an_abandoned_expansion_expires(make_cluster):
    cluster = make_cluster(port_block_count=2).start()
    cluster.start(drive_count=21)
    delayed_request = abandon_command(cluster, "array", "expand", "--config", cluster.directory / "vdarray.toml")
    version = cluster.get_status()["catalog_version"]
    cluster.wait_for_status(lambda status: status["catalog_version"] > version, "the leader advances the version")
    assert deliver_request(cluster, delayed_request).startswith(b"HTTP/1.1 412")
    assert cluster.run_json("array", "expand")["added_drive_count"] == 7


def test_an_abandoned_deletion_does_not_delete_the_next_volume_of_that_name(cluster):
    cluster.create_volumes("data")
    delayed_request = abandon_command(cluster, "volume", "delete", "data")
    cluster.run_cli("volume", "delete", "data")
    cluster.create_volumes("data")
    cluster.stop()
    cluster.start().wait_until_healthy()
    deliver_request(cluster, delayed_request)
    assert "data" in cluster.list_volumes()


def test_an_abandoned_deletion_without_a_base_version_keeps_the_next_volume_of_that_name(cluster):
    old_id = cluster.create_volumes("data")[0]["id"]
    request = re.sub(rb"Base-Catalog-Version: \d+\r\n", b"", abandon_command(cluster, "volume", "delete", "data"))
    cluster.run_cli("volume", "delete", "data")
    new_id = cluster.create_volumes("data")[0]["id"]
    for query, expected_status in [("", 428), ("?id=", 400), (f"?id={old_id}", 412), (f"?id={new_id}", 200)]:
        response = deliver_request(cluster, re.sub(rb"/data\S*", f"/data{query}".encode(), request))
        assert ("data" in cluster.list_volumes()) == (expected_status != 200)
        assert int(response.split()[1]) == expected_status


def test_an_abandoned_purge_without_a_base_version_keeps_a_volume_that_was_undeleted(cluster):
    volume_id = cluster.create_volumes("data")[0]["id"]
    request = re.sub(rb"Base-Catalog-Version: \d+\r\n", b"", abandon_command(cluster, "volume", "delete", "data"))

    def check_request_is_refused(path):
        response = deliver_request(cluster, re.sub(rb"/v1/volumes/data\S*", path.encode(), request))
        assert response.startswith(b"HTTP/1.1 412")

    for verb in ("delete", "undelete"):
        cluster.run_cli("volume", verb, "data")
    check_request_is_refused(f"/v1/volumes/data?id={volume_id}&purge=true")
    cluster.run_cli("volume", "delete", "data")
    check_request_is_refused(f"/v1/deleted-volumes/data?id={volume_id}")
    cluster.run_cli("volume", "undelete", "data")


@pytest.mark.parametrize("has_base_version", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=False, raises=pytest.fail.Exception, reason="see journal/failed-catalog-change-applied-late.md"))])
def test_an_abandoned_grant_is_discarded_after_a_listing_or_without_a_base_version(cluster, has_base_version):
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    delayed_request = abandon_command(cluster, "host", "grant", "db", "data")
    if not has_base_version:
        delayed_request = re.sub(rb"Base-Catalog-Version: \d+\r\n", b"", delayed_request)
        cluster.run_cli("host", "revoke", "db", "data")
    expected_hosts = cluster.run_json("host", "list")
    deliver_request(cluster, delayed_request)
    if (hosts := cluster.run_json("host", "list")) != expected_hosts:
        pytest.fail(f"the abandoned grant was applied: hosts={hosts}")


def test_a_grant_conflicts_with_its_host_and_volume_but_not_with_their_other_grants(cluster):
    cluster.create_volumes("data", "other")
    for index, name in enumerate(["db", "backup"]):
        cluster.run_cli("host", "add", name, "--address", f"192.0.2.{index + 5}")
    for _ in range(3):  # Every request expires when the leader advances the version, once in 30 s.
        commands = ["host remove db", "volume delete data", "host grant db data"]
        requests = [abandon_command(cluster, *command.split()) for command in commands]
        cluster.run_cli("host", "grant", "db", "other")
        cluster.run_cli("host", "grant", "backup", "data")
        statuses = [int(deliver_request(cluster, request).split()[1]) for request in requests]
        assert statuses[:2] == [412, 412]
        if statuses[2] != 412:
            break
    assert statuses[2] == 200


def test_concurrent_commands_on_one_host_all_succeed(cluster):
    names = [f"volume-{index}" for index in range(24)]
    cluster.create_volumes(*names)
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: cluster.run_cli("host", "grant", "db", name), names))
    assert cluster.run_json("host", "list")[0]["volumes"] == names


@pytest.mark.parametrize("stages", [
    [["host revoke db data"], ["host revoke db data"], ["host remove db", "host remove db"]],
    [["volume delete data --force"], ["volume delete data --force", "host remove db"]],
], ids=["revocation", "deletion"])
def test_no_later_command_reports_an_unconfirmed_revocation_as_done(cluster, stages):
    """The commands of one stage can apply in any order, and run concurrently because each waits for 10 s."""
    cluster.create_volumes("unused", "data")
    assert cluster.get_status()["shards"][cluster.list_volumes()["data"]["shard"]]["log_drive_group"] == 1
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    cluster.run_cli("host", "grant", "db", "data")
    cluster.kill_nodes(*DRIVES[7:11])  # The shard's owner can no longer confirm its epoch.
    with ThreadPoolExecutor() as executor:
        for commands in stages:
            for error in executor.map(lambda command: cluster.get_cli_error(*command.split()), commands):
                assert "has not confirmed that it is in force" in error


def test_a_follower_that_missed_a_revocation_enforces_it_when_it_gets_the_shard(make_cluster):
    cluster = make_cluster().start({"array.failure_timeout": "30s"})
    cluster.create_volumes("first", "second")
    leader, follower = CONTROLLERS[::1 if cluster.get_status()["controllers"][0]["is_leader"] else -1]
    (name, volume), = [entry for entry in cluster.list_volumes().items() if entry[1]["owner"] == leader]
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "db", name)
    with create_association(cluster, follower) as association:
        association.write_data(volume["id"], b"a" * 4096)
        cluster.pause_nodes(follower)
        association.io_queue.sendall(encode_write(volume["id"], b"b" * 4096))
        cluster.run_cli("host", "revoke", "db", name)
        head = "POST /v1/controller/drain?force=true HTTP/1.1\r\n"
        head += "".join(f"{header}: {value}\r\n" for header, value in cluster.make_api_headers(leader).items())
        response = deliver_request(cluster, f"{head}Content-Length: 0\r\n\r\n".encode(), leader)
        assert response.startswith(b"HTTP/1.1 200")
        wait_until(lambda: cluster.list_volumes()[name]["owner"] is None, "the leader has released the shard")
        cluster.resume_nodes(follower)
        while association.wait_for_input() is association.admin_queue:
            receive_result(association.admin_queue)
            association.send_event_request()
    assert cluster.read_volume(name, 4096, controller=follower) == b"a" * 4096


def test_delete_needs_force_while_the_other_controller_is_silent_but_not_after_it_exits(cluster):
    cluster.create_volumes("data")
    with cluster.open_volume("data", controller=1):
        cluster.pause_nodes(CONTROLLERS[1])
        try:
            cluster.wait_for_health("degraded")
            assert "attached" in cluster.get_cli_error("volume", "delete", "data")
        finally:
            cluster.resume_nodes(CONTROLLERS[1])
    cluster.wait_until_healthy()
    cluster.kill_nodes(CONTROLLERS[1])
    cluster.run_cli("volume", "delete", "data")
