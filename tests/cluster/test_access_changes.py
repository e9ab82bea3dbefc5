"""Revocations, deletions and failed changes while a controller is paused or requests are waiting."""

import http.client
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
