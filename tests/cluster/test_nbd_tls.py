"""TLS for NBD with certificates. test_host_authentication.py has the pre-shared keys."""

import errno
import os
import shutil
import socket
import ssl
import struct

import nbd
import pytest

from conftest import manage_cluster
from harness import KIB, MIB, run_command, run_vdarray, wait_until
from nvme_host import receive_exactly

EXPORT_NAME, LIST, START_TLS, STRUCTURED_REPLY = 1, 3, 5, 8
ACK, ERROR_POLICY, ERROR_INVALID, ERROR_TLS_REQUIRED = 1, 2**31 + 2, 2**31 + 3, 2**31 + 5
READ, WRITE, DISCONNECT = 0, 1, 2
OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096


def create_certificates(directory):
    """Creates the files that QEMU and libnbd look for, and those of the server."""
    directory.mkdir()
    for name, subject in [("ca", "authority"), ("server", "vdarray"), ("client", "db")]:
        options = ["-CA", "ca-cert.pem", "-CAkey", "ca-key.pem", "-addext", "basicConstraints=critical,CA:FALSE",
                   "-addext", "subjectAltName=IP:127.0.0.1"]
        run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                    "-keyout", f"{name}-key.pem", "-out", f"{name}-cert.pem", "-subj", f"/CN={subject}",
                    *(options if name != "ca" else []), cwd=directory)
    return directory


def make_settings(certificates):
    return {"nbd.tls_certificate_file": certificates / "server-cert.pem",
            "nbd.tls_key_file": certificates / "server-key.pem"}


@pytest.fixture(scope="module")
def certificates(tmp_path_factory):
    return create_certificates(tmp_path_factory.mktemp("tls") / "certificates")


@pytest.fixture(scope="module")
def tls_cluster(pytestconfig, certificates):
    with manage_cluster(pytestconfig) as cluster:
        yield cluster.start(make_settings(certificates))


def connect_libnbd(cluster, volume, certificates, tls_mode=nbd.TLS_REQUIRE, controller=0):
    handle = nbd.NBD()
    handle.set_tls(tls_mode)
    handle.set_tls_certificates(str(certificates))
    handle.set_export_name(volume)
    handle.connect_tcp("127.0.0.1", str(cluster.get_node(controller)["nbd_port"]))
    return handle


def open_plain_socket(cluster, source_address="127.0.0.1"):
    connection = socket.create_connection(("127.0.0.1", cluster.get_node(0)["nbd_port"]), 30, (source_address, 0))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    receive_exactly(connection, 18)
    connection.sendall(struct.pack(">I", 3))
    return connection


def encode_option(option, data=b""):
    return struct.pack(">8sII", b"IHAVEOPT", option, len(data)) + data


def send_option(connection, option, data=b""):
    """Returns the type of the first reply."""
    connection.sendall(encode_option(option, data))
    reply_type, size = struct.unpack(">12xII", receive_exactly(connection, 20))
    receive_exactly(connection, size)
    return reply_type


def start_tls(connection, certificates):
    assert send_option(connection, START_TLS) == ACK
    context = ssl.create_default_context(cafile=certificates / "ca-cert.pem")
    return context.wrap_socket(connection, server_hostname="127.0.0.1", suppress_ragged_eofs=False)


def open_export(connection, volume):
    connection.sendall(encode_option(EXPORT_NAME, volume.encode()))
    receive_exactly(connection, 10)
    return connection


def encode_request(command, length=0, data=b""):
    return struct.pack(">IHH16xI", 0x25609513, 0, command, length or len(data)) + data


@pytest.mark.parametrize("controller", [0, 1])
def test_libnbd_and_qemu_exchange_data_over_tls(tls_cluster, certificates, controller):
    # Their shards have different home workers, to which the sessions move.
    names = [volume["name"] for volume in tls_cluster.create_volumes(*(f"data{controller}{i}" for i in range(4)))]
    data = os.urandom(32 * MIB)
    for name in names:
        handle = connect_libnbd(tls_cluster, name, certificates, controller=controller)
        assert handle.get_tls_negotiated()
        handle.pwrite(data, 512)
        assert handle.pread(len(data), 512) == data
        handle.shutdown()
    run_command("qemu-io", "--object", f"tls-creds-x509,id=tls,endpoint=client,dir={certificates}", "--image-opts",
                f"driver=nbd,host=127.0.0.1,port={tls_cluster.get_node(controller)['nbd_port']},export={names[0]},"
                "tls-creds=tls", "--cmd=write -P 7 1M 3M", "--cmd=read -P 7 1M 3M")
    assert tls_cluster.read_volume(names[0], 4 * KIB, MIB) == b"\7" * 4 * KIB
    wait_until(lambda: not tls_cluster.run_json("host", "sessions"), "every session has ended")


def test_a_client_that_prefers_tls_continues_without_it(shared_cluster, certificates):
    shared_cluster.create_volumes("plain")
    assert not connect_libnbd(shared_cluster, "plain", certificates, nbd.TLS_ALLOW).get_tls_negotiated()
    with open_plain_socket(shared_cluster) as connection:
        assert send_option(connection, START_TLS) == ERROR_POLICY


def test_nothing_from_before_tls_takes_effect(tls_cluster, certificates):
    tls_cluster.create_volumes("options")
    with open_plain_socket(tls_cluster) as connection:
        connection.sendall(encode_option(START_TLS) + encode_option(LIST))
        with pytest.raises(ConnectionResetError):
            receive_exactly(connection, 20)
    connection = open_plain_socket(tls_cluster)
    assert send_option(connection, START_TLS, b"x") == ERROR_INVALID
    assert send_option(connection, STRUCTURED_REPLY) == ACK
    with start_tls(connection, certificates) as connection:
        assert send_option(connection, START_TLS) == ERROR_INVALID
        open_export(connection, "options").sendall(encode_request(READ, 512))
        assert receive_exactly(connection, 16 + 512)[:8] == struct.pack(">II", 0x67446698, 0)
        connection.sendall(encode_request(DISCONNECT))
        assert connection.recv(1) == b""  # Without close_notify, this raises SSLEOFError.


@pytest.mark.parametrize("has_disconnect_request", [False, True])
def test_a_close_during_a_pause_keeps_only_the_writes_before_a_disconnect_request(tls_cluster, certificates,
                                                                                  has_disconnect_request):
    name = f"paused-{has_disconnect_request:d}"
    tls_cluster.create_volumes(name)
    tls_cluster.run_cli("volume", "limit", name, "--bandwidth", "128KiB")
    with open_export(start_tls(open_plain_socket(tls_cluster), certificates), name) as connection:
        connection.sendall(encode_request(WRITE, data=OLD_DATA * (32 * MIB // len(OLD_DATA))))
        connection.sendall(encode_request(WRITE, data=NEW_DATA))
        wait_until(lambda: tls_cluster.read_volume(name, 4 * KIB, controller=1) == OLD_DATA, "the write has started")
        connection.sendall(encode_request(WRITE, data=NEW_DATA))
        if has_disconnect_request:
            connection.sendall(encode_request(DISCONNECT))
    if has_disconnect_request:
        tls_cluster.run_cli("volume", "limit", name, "--bandwidth", "0")
    wait_until(lambda: not tls_cluster.list_volumes()[name]["is_attached"], "the connection has closed", timeout=30)
    assert tls_cluster.read_volume(name, 4 * KIB) == (NEW_DATA if has_disconnect_request else OLD_DATA)


def test_a_revocation_replaces_unsent_replies_with_a_final_reply(certificates, isolated_network, make_cluster):
    cluster = make_cluster().start(make_settings(certificates))
    run_command("ip", "address", "add", "192.0.2.5", "dev", "lo")
    cluster.create_volumes("data")
    cluster.run_cli("host", "add", "db", "--address", "192.0.2.5")
    cluster.run_cli("host", "grant", "db", "data")
    size, count = 64 * KIB, 480
    with open_export(start_tls(open_plain_socket(cluster, "192.0.2.5"), certificates), "data") as connection:
        connection.sendall(encode_request(READ, size) * count + encode_request(WRITE, data=NEW_DATA))
        wait_until(lambda: cluster.read_volume("data", 4 * KIB) == NEW_DATA, "the requests have been served")
        cluster.run_cli("host", "revoke", "db", "data")
        wait_until(lambda: not cluster.list_volumes()["data"]["is_attached"], "the connection has ended")
        output = b"".join(iter(lambda: connection.recv(MIB), b""))
    assert len(output) < size * count / 2
    assert len(output) % (16 + size) in (16, 32)  # Whole replies to the reads, and possibly that to the write.
    assert struct.unpack(">II8x", output[-16:]) == (0x67446698, errno.ESHUTDOWN)


def test_required_tls_refuses_plaintext_and_unknown_clients(make_cluster, certificates, tmp_path):
    cluster = make_cluster().start({**make_settings(certificates), "nbd.require_tls": "true",
                                    "nbd.tls_client_ca_file": certificates / "ca-cert.pem"})
    cluster.create_volumes("data")
    with open_plain_socket(cluster) as connection:
        assert send_option(connection, LIST) == ERROR_TLS_REQUIRED
        with pytest.raises(ConnectionResetError):
            open_export(connection, "data")
    foreign_certificates = create_certificates(tmp_path / "foreign")
    shutil.copy(certificates / "ca-cert.pem", foreign_certificates)
    shutil.copy(certificates / "ca-cert.pem", tmp_path)
    for directory in (foreign_certificates, tmp_path):
        with pytest.raises(nbd.Error):
            connect_libnbd(cluster, "data", directory)
    assert connect_libnbd(cluster, "data", certificates).pread(512, 0) == bytes(512)
    for reason in ("nbd.require_tls", "TLS handshake"):
        wait_until(lambda: reason in cluster.run_cli("events", "--kind", "refusal").stdout, f"{reason} is audited")


def test_config_check_refuses_unusable_settings(tls_cluster):
    text = tls_cluster.config_path.read_text()
    path = tls_cluster.directory / "edited.toml"
    for new_text, expected_error in [("client-key.pem", "client-key.pem"),
                                     ('server-key.pem"\nnbd.tls_client_ca_file = "ca.pem', "nbd.require_tls")]:
        path.write_text(text.replace("server-key.pem", new_text))
        result = run_vdarray("config", "check", "--config", path, check=False)
        assert result.returncode != 0 and expected_error in result.stderr
