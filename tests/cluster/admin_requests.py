"""HTTP requests to the admin port of a local array."""

import contextlib
import http.client
import json


def send_request(cluster, method, path, body=None, node="controller-0", token=None, source="127.0.0.1",
                 extra_headers=None):
    """Returns the HTTP status and the response body. token defaults to the built-in one, and "" sends none.

    By default, a change on a controller has the current Base-* headers.
    """
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    if extra_headers is None:
        extra_headers = cluster.make_api_headers(node) if method != "GET" and node.startswith("controller") else {}
    headers = {"Content-Type": "application/json", **extra_headers}
    headers.pop("Authorization", None)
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
