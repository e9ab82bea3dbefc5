"""Temporary credentials and the key command. Every service here is this module's own mock on loopback."""

import datetime
import json
import os
import tarfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

import pytest
from bucket_proxy import make_error_response, run_bucket_proxy
from harness import CONTROLLERS, DRIVES, MIB, run_vdarray, wait_until
from test_bucket_faults import BUCKET, EXAMPLE_CONFIG

LIFETIME_SECONDS = 6
ROLE_ARN = "arn:aws:iam::123456789012:role/array"
ROLES_PATH = "/latest/meta-data/iam/security-credentials/"


class CredentialHandler(BaseHTTPRequestHandler):
    def send_text(self, status, text):
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_PUT(self):
        is_valid = self.path == "/latest/api/token" and "X-aws-ec2-metadata-token-ttl-seconds" in self.headers
        self.send_text(200 if is_valid else 400, "metadata-token")

    def do_GET(self):
        self.server.is_responding.wait()
        if self.path == "/process":
            self.send_text(200, json.dumps({"Version": 1} | self.server.issue_credentials("SessionToken")))
        elif self.headers["X-aws-ec2-metadata-token"] != "metadata-token":
            self.send_text(401, "")
        elif self.path == ROLES_PATH:
            self.send_text(200, "array")
        else:
            assert self.path == ROLES_PATH + "array"
            self.send_text(200, json.dumps({"Code": "Success"} | self.server.issue_credentials("Token")))

    def do_POST(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        self.server.is_responding.wait()
        if (form["Action"], form["RoleArn"]) != ("AssumeRoleWithWebIdentity", ROLE_ARN):
            return self.send_text(403, "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>")
        self.server.web_identity_tokens.add(form["WebIdentityToken"])
        text = "".join(f"<{name}>{value}</{name}>" for name, value in self.server.issue_credentials().items())
        for name in ["Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse"]:
            text = f"<{name}>{text}</{name}>"
        self.send_text(200, text)

    def log_message(self, *arguments):
        pass


class CredentialService(ThreadingHTTPServer):
    """Issues credentials, and checks those of the requests to the bucket."""

    request_queue_size = 64

    def __init__(self):
        super().__init__(("127.0.0.1", 0), CredentialHandler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.is_responding = threading.Event()
        self.is_responding.set()
        self.expirations = {}
        self.web_identity_tokens = set()
        self.accepted_key_ids = set()
        self.rejected_count = 0

    def issue_credentials(self, token_name="SessionToken"):
        key_id = os.urandom(8).hex()
        self.expirations[key_id] = time.time() + LIFETIME_SECONDS
        expiration = datetime.datetime.fromtimestamp(self.expirations[key_id], datetime.UTC).isoformat()
        return {"AccessKeyId": key_id, "SecretAccessKey": "secret", token_name: f"t+{key_id}", "Expiration": expiration}

    def check_request(self, request):
        key_id = request.access_key_id
        if time.time() < self.expirations.get(key_id, 0) and request.headers["x-amz-security-token"] == f"t+{key_id}":
            return self.accepted_key_ids.add(key_id)
        self.rejected_count += 1
        return make_error_response(400, "ExpiredToken")


@pytest.fixture
def service():
    with CredentialService() as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        yield server
        server.is_responding.set()
        server.shutdown()


@pytest.fixture
def proxy(service, tmp_path):
    with run_bucket_proxy(EXAMPLE_CONFIG, tmp_path / "objects") as bucket_proxy:
        bucket_proxy.set_fault(service.check_request)
        yield bucket_proxy


def make_settings(source, service, proxy, tmp_path):
    (tmp_path / "token").write_text("first+token\n")
    values = {
        "process": {"credential_process": f"curl --silent --fail --noproxy 127.0.0.1 {service.endpoint}/process"},
        "instance": {"instance_metadata_endpoint": service.endpoint},
        "web": {"web_identity_token_file": tmp_path / "token", "role_arn": ROLE_ARN, "sts_endpoint": service.endpoint},
    }[source] | {"endpoint": proxy.endpoint, "bucket": BUCKET}
    return {f"object_store.{key}": value for key, value in values.items()} | {"store.flush_age": "200ms"}


@pytest.mark.parametrize("source", ["process", "instance", "web"])
def test_credentials_are_renewed_before_they_expire(source, service, proxy, make_cluster, tmp_path):
    start_time = time.time()
    cluster = make_cluster().start(make_settings(source, service, proxy, tmp_path))
    (tmp_path / "next-token").write_text("second+token\n")
    (tmp_path / "next-token").replace(tmp_path / "token")
    last_expiration = max(service.expirations.values())
    cluster.create_volumes("volume")
    wait_until(lambda: time.time() > last_expiration, "the first credentials expire")
    cluster.write_volume("volume", os.urandom(MIB))
    cluster.wait_until_flushed()
    assert service.rejected_count == 0
    node_count = len(CONTROLLERS + DRIVES)
    assert len(service.accepted_key_ids) >= 2 * node_count
    # The threads of a node share their credentials.
    assert len(service.expirations) <= (node_count + 1) * (1 + (time.time() - start_time) / (LIFETIME_SECONDS / 3))
    assert service.web_identity_tokens == ({"first+token", "second+token"} if source == "web" else set())


def test_io_continues_while_the_credential_service_hangs(service, proxy, make_cluster, tmp_path):
    cluster = make_cluster().start(make_settings("instance", service, proxy, tmp_path))
    cluster.create_volumes("volume")
    service.is_responding.clear()
    cluster.wait_for_status(lambda status: "object store" in str(status["problems"]), "the credentials expire")
    data = os.urandom(MIB)
    cluster.write_volume("volume", data)
    assert cluster.read_volume("volume", MIB) == data
    service.is_responding.set()
    cluster.wait_until_flushed()
    cluster.wait_until_healthy()


def test_the_api_and_the_support_bundle_omit_the_commands(service, proxy, make_cluster, tmp_path):
    key, token = os.urandom(32).hex(), os.urandom(16).hex()
    settings = make_settings("process", service, proxy, tmp_path)
    settings["object_store.credential_process"] += f" --oauth2-bearer {token}"
    cluster = make_cluster().start(settings | {"encryption.key_file": "", "encryption.key_command": f"echo {key}"})
    cluster.run_cli("support-bundle", "--output", tmp_path / "bundle.tar.gz")
    with tarfile.open(tmp_path / "bundle.tar.gz") as bundle:
        texts = {member.name: bundle.extractfile(member).read().decode() for member in bundle if member.isfile()}
    assert [name for name, text in texts.items() if key in text or token in text] == []
    for name in ["vdarray.toml", f"{CONTROLLERS[0]}.config.json"]:
        assert texts[f"vdarray-support/{name}"].count("(redacted)") == 2


def test_key_comes_from_a_command(make_cluster, tmp_path):
    key_path = tmp_path / "keys"
    key_path.write_text(os.urandom(32).hex() + "\n")
    cluster = make_cluster().start({"encryption.key_file": "", "encryption.key_command": f"cat {key_path}"})
    cluster.create_volumes("volume")
    data = os.urandom(MIB)
    cluster.write_volume("volume", data)
    assert not cluster.key_path.exists()
    report = run_vdarray("config", "check", "--config", cluster.config_path).stdout
    assert "Not checked: encryption.key_command" in report

    new_key = os.urandom(32).hex() + "\n"
    with key_path.open("a") as key_file:
        key_file.write(new_key)
    wait_until(lambda: cluster.run_cli("array", "rotate-key", check=False).returncode == 0, "it rotates", interval=0)
    cluster.stop()
    key_path.unlink()
    result = run_vdarray("controller", "--config", cluster.config_path, "--name", CONTROLLERS[0], check=False)
    assert "encryption.key_command: the command exited with status 1" in result.stderr
    key_path.write_text(new_key)
    assert cluster.start().read_volume("volume", MIB) == data
