"""HTTP requests to the admin port of a local array."""

import contextlib
import http.client
import json


def send_request(cluster, method, path, body=None, node="controller-0", token=None, source="127.0.0.1", headers=None):
    """Returns the HTTP status and the response body. token defaults to the built-in one, and "" sends none."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {"Content-Type": "application/json", **(headers or {})}
    if token != "":
        headers["Authorization"] = f"Bearer {token or cluster.get_token()}"
    port = cluster.get_node(node)["admin_port"]
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 30, (source, 0))) as connection:
        connection.request(method, path, data, headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_json(cluster, path, **options):
    http_status, text = send_request(cluster, "GET", path, **options)
    assert http_status == 200, text
    return json.loads(text)
