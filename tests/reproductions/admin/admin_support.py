"""Helpers for the admin API and the bucket of the array that field.py starts."""
import http.client
import json
import os
import socket
import subprocess

import field
from common import send_http_request, start_http_proxy, wait_until

PROXY_PORT, STAND_IN_PORT = field.BASE_PORT + 100, field.BASE_PORT + 101


def read_token():
    return (field.ARRAY_DIRECTORY / "admin.token").read_text().strip()


def call_api(method, path, body=None, node_name="controller-0", timeout=60):
    """Returns the HTTP status code and the parsed response body."""
    connection = http.client.HTTPConnection("127.0.0.1", field.get_node(node_name)["admin_port"], timeout=timeout)
    try:
        headers = {"Authorization": f"Bearer {read_token()}", "Content-Type": "application/json"}
        if method != "GET":
            headers["Base-Catalog-Version"] = call_api("GET", "/v1/status", None, node_name)[1]["catalog_version"]
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        if response.status == 412:  # The base version expires every 30 s.
            return call_api(method, path, body, node_name, timeout)
        return response.status, json.loads(response.read())
    finally:
        connection.close()


def connect_to_admin_port(node_name, timeout=10):
    return socket.create_connection(("127.0.0.1", field.get_node(node_name)["admin_port"]), timeout)


def read_process_status(node_name):
    """Returns the fields of /proc/PID/status, or an empty dictionary if the process does not exist."""
    try:
        with open(f"/proc/{field.get_node(node_name)['pid']}/status") as status_file:
            return {key: value.strip() for key, value in (line.split(":", 1) for line in status_file)}
    except (FileNotFoundError, ProcessLookupError):
        return {}


def is_node_running(node_name):
    return not read_process_status(node_name).get("State", "Z").startswith("Z")


def get_resident_mib(node_name, key="VmRSS"):
    return int(read_process_status(node_name).get(key, "0 kB").split()[0]) // 1024


def signal_node(node_name, signal_number):
    os.kill(field.get_node(node_name)["pid"], signal_number)


def wait_until_healthy(timeout="60s"):
    field.run_cli("status", "--wait-until-healthy", timeout)


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def start_stand_in(*options):
    """Starts an object store stand-in on STAND_IN_PORT that `cluster down` does not stop."""
    lines = [
        'array.secret_file = "unused"',
        'admin.token_file = "unused"',
        'object_store.bucket = "vdarray"',
        f'object_store.endpoint = "http://127.0.0.1:{STAND_IN_PORT}"',
    ]
    for index in range(2):
        lines += ["[[controllers]]", f'name = "c{index}"', f'host = "127.0.1.{index + 1}"']
    for index in range(7):
        lines += [
            "[[drives]]",
            f'name = "d{index}"',
            f'host = "127.0.2.{index + 1}"',
            'log_path = "log"',
            'data_directory = "data"',
        ]
    config_path = field.WORK_DIRECTORY / "stand-in.toml"
    config_path.write_text("\n".join(lines))
    field.child_processes.append(
        subprocess.Popen(
            [
                field.BINARY,
                "object-store",
                "--config",
                config_path,
                "--data-directory",
                field.WORK_DIRECTORY / "bucket",
                "--port",
                str(STAND_IN_PORT),
                *options,
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    assert wait_until(lambda: is_listening(STAND_IN_PORT), 10), "the stand-in does not listen"


def forward_request(handler, request_body):
    request_headers = dict(handler.headers)
    response, body = send_http_request(STAND_IN_PORT, handler.command, handler.path, request_body, request_headers)
    headers = {name: value for name, value in response.getheaders() if name.lower() != "content-length"}
    return response.status, headers, body


def start_bucket_proxy(intercept_request, forward_request=forward_request):
    """Starts a stand-in behind a reverse proxy, and returns the setting for the array.

    The proxy answers with the status code, headers and body of intercept_request(handler). None forwards the request.
    """
    start_stand_in()
    url = start_http_proxy(
        PROXY_PORT, lambda handler, body: intercept_request(handler) or forward_request(handler, body)
    )
    return f"object_store.endpoint={url}"


def create_certificate(name, alternative_names):
    """Returns the paths of a new self-signed certificate and its key."""
    certificate_path, key_path = field.WORK_DIRECTORY / f"{name}.crt", field.WORK_DIRECTORY / f"{name}.key"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            "2",
            "-subj",
            f"/CN={name}",
            "-addext",
            f"subjectAltName={alternative_names}",
            "-keyout",
            key_path,
            "-out",
            certificate_path,
        ],
        check=True,
        capture_output=True,
    )
    return certificate_path, key_path
