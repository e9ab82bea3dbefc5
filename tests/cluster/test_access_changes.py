"""Revocations, deletions and failed changes while a controller is paused or requests are waiting."""

import http.client
import socket
import urllib.parse

import pytest

from harness import CONTROLLERS


@pytest.mark.parametrize("method, path, body", [("POST", "/grant", '{"volumes": ["data"]}'), ("DELETE", "", None)])
def test_a_change_whose_client_gave_up_on_a_paused_controller_is_discarded(cluster, method, path, body):
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    expected_hosts = cluster.run_json("host", "list")
    headers = {"Authorization": f"Bearer {cluster.get_token()}", "Content-Type": "application/json"}
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.get_admin_url(CONTROLLERS[1])).netloc)
    cluster.pause_nodes(CONTROLLERS[1])
    cluster.wait_for_health("degraded")
    connection.request(method, "/v1/hosts/db" + path, body, headers)
    connection.close()
    cluster.resume_nodes(CONTROLLERS[1])
    cluster.wait_until_healthy()
    assert cluster.run_json("host", "list") == expected_hosts


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="see journal/failed-catalog-change-applied-late.md")
def test_an_abandoned_grant_that_is_delivered_after_its_revocation_is_discarded(cluster):
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    expected_hosts = cluster.run_json("host", "list")
    headers = {"Authorization": f"Bearer {cluster.get_token()}", "Content-Type": "application/json"}
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        client = http.client.HTTPConnection(*proxy.getsockname())
        client.request("POST", "/v1/hosts/db/grant", '{"volumes": ["data"]}', headers)
        client.close()
        with proxy.accept()[0] as connection, connection.makefile("rb") as stream:
            delayed_request = stream.read()
    cluster.run_cli("host", "revoke", "db", "data")
    # The proxy forwards the client's close only after the response.
    with socket.create_connection(("127.0.0.1", cluster.get_node(0)["admin_port"]), timeout=30) as connection:
        connection.sendall(delayed_request)
        connection.recv(1)
    if (hosts := cluster.run_json("host", "list")) != expected_hosts:
        pytest.fail(f"the abandoned grant was applied: hosts={hosts}")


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
