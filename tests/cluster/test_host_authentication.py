"""Hosts with secrets: DH-HMAC-CHAP for NVMe/TCP, and pre-shared keys for NBD."""

import base64
import functools
import socket
import tarfile

import nbd
import pytest

from dhchap_host import (CHALLENGE, NEGOTIATE, SUCCESS2, AuthenticationFailure, authenticate_queue, receive_message,
                         send_message)
from harness import CONTROLLERS, run_command, wait_until
from nbd_host import HOST_ADDRESSES, connect_host
from nvme_host import (HOST_NQN, IDENTIFY, LBA_SIZE, create_association, encode_command, encode_write,
                       get_namespace_id, receive_completion, receive_exactly)
from recovery import replace_nodes, run_restore, wait_until_restorable
from test_reservations import WRITE_EXCLUSIVE, ReservingHost

pytestmark = pytest.mark.usefixtures("isolated_network")

AUTHENTICATION_REQUIRED = 0x191
DATA = b"d" * LBA_SIZE


@pytest.fixture
def volume_id(cluster):
    """The volume `data` of the host `db`. The host `other` has the second address."""
    volume_id = cluster.create_volumes("data")[0]["id"]
    for name, address, options in zip(["db", "other"], HOST_ADDRESSES, [["--nqn", HOST_NQN], []]):
        run_command("ip", "address", "add", address, "dev", "lo")
        cluster.run_cli("host", "add", name, "--address", address, *options)
    cluster.run_cli("host", "grant", "db", "data")
    return volume_id


def add_secret(cluster, host="db"):
    return cluster.run_json("host", "add-secret", host)


def connect_nvme(cluster, secret, controller=0, **options):
    authenticate = functools.partial(authenticate_queue, secret=secret, **options)
    return create_association(cluster, controller, authenticate=authenticate)


def write_key_file(cluster, secret):
    path = cluster.scratch_directory / "keys.psk"
    path.write_text(f"{secret['nbd_user']}:{secret['nbd_key']}\n")
    return path


def connect_nbd(cluster, secret, controller=0):
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_username(secret["nbd_user"])
    handle.set_tls_psk_file(str(write_key_file(cluster, secret)))
    handle.set_export_name("data")
    server = ("127.0.0.1", cluster.get_node(controller)["nbd_port"])
    handle.connect_socket(socket.create_connection(server, source_address=(HOST_ADDRESSES[0], 0)).detach())
    return handle


def wait_for_refusal(cluster, description, reason):
    def has_event():
        return any(description in line and reason in line
                   for line in cluster.run_cli("events", "--kind", "refusal").stdout.splitlines())

    wait_until(has_event, f"the audit log has {reason}")


def test_nvme_authenticates_with_each_hash_and_group(cluster, volume_id):
    secret = add_secret(cluster)
    for hash_id, group_id, is_mutual in [(1, 0, True), (1, 0, False), (1, 1, True), (2, 2, False), (3, 3, True)]:
        with connect_nvme(cluster, secret, hash_id % 2, hash_id=hash_id, group_id=group_id,
                          is_mutual=is_mutual) as association:
            assert association.authenticated_queue_count == 2
            association.write_data(volume_id, DATA)
            assert association.read_data(volume_id, LBA_SIZE, 0) == DATA


def test_nvme_refuses_and_audits_a_wrong_or_missing_secret(cluster, volume_id):
    secret = add_secret(cluster)
    for options, expected_code in [({"secret": add_secret(cluster, "other")}, 1), ({"secret": secret, "hash_id": 9}, 4),
                                   ({"secret": secret, "group_id": 5}, 5)]:
        with pytest.raises(AuthenticationFailure, match=str(expected_code)):
            connect_nvme(cluster, **options)
    wait_for_refusal(cluster, "NVMe/TCP connection as host db", "wrong DH-HMAC-CHAP secret")

    with connect_nvme(cluster, secret) as association:
        for queue_id, controller_id, command in [(0, 0xFFFF, encode_command(IDENTIFY)),
                                                 (1, association.controller_id, encode_write(volume_id, DATA))]:
            with association.open_queue(queue_id, controller_id)[0] as queue:
                queue.sendall(command)
                assert receive_completion(queue)[0] == AUTHENTICATION_REQUIRED
        for message_type, expected_code in [(NEGOTIATE, 6), (SUCCESS2, 7)]:
            with association.open_queue(1, association.controller_id)[0] as queue:
                send_message(queue, message_type)
                with pytest.raises(AuthenticationFailure, match=str(expected_code)):
                    receive_message(queue, CHALLENGE)
        wait_for_refusal(cluster, "NVMe/TCP connection as host db", "did not authenticate")
        assert association.read_data(volume_id, LBA_SIZE, 0) == bytes(LBA_SIZE)


@pytest.mark.parametrize("controller", [0, 1])
def test_an_unauthenticated_association_ends_unless_it_has_a_volume(cluster, volume_id, controller):
    def check_is_closed(association):
        with pytest.raises(ConnectionResetError):
            receive_exactly(association.io_queue, 1)

    with create_association(cluster, controller) as association:
        secret = add_secret(cluster)
        association.write_data(volume_id, DATA)
        cluster.run_cli("host", "revoke", "db", "data")
        check_is_closed(association)
    cluster.run_cli("host", "remove-secret", "db", secret["id"], "--disable-authentication")
    with create_association(cluster, controller) as association:
        secret = add_secret(cluster)
        with connect_nvme(cluster, secret, controller) as authenticated_association:
            cluster.run_cli("host", "grant", "db", "data")
            check_is_closed(association)
            assert authenticated_association.read_data(get_namespace_id(cluster, "db", "data"), LBA_SIZE, 0) == DATA


def test_nbd_needs_the_key_of_its_host(cluster, volume_id):
    earlier_handle = connect_host(cluster, "data")
    secret, other_secret = add_secret(cluster), add_secret(cluster, "other")
    with pytest.raises(nbd.Error):
        connect_host(cluster, "data", controller=1)
    wait_for_refusal(cluster, "NBD connection as host db", "pre-shared key")
    for wrong_secret in [other_secret, {**secret, "nbd_key": other_secret["nbd_key"]}]:
        with pytest.raises(nbd.Error):
            connect_nbd(cluster, wrong_secret)
    wait_for_refusal(cluster, "NBD connection as host db", "TLS handshake")
    connect_nbd(cluster, secret, controller=1).pwrite(DATA, 0)
    assert earlier_handle.pread(LBA_SIZE, 0) == DATA

    run_command(*f"ip route replace table local local 127.0.0.1 dev lo src {HOST_ADDRESSES[0]}".split())
    credentials = f"dir={write_key_file(cluster, secret).parent},username={secret['nbd_user']}"
    options = f"driver=nbd,host=127.0.0.1,port={cluster.get_node(0)['nbd_port']},export=data"
    run_command("qemu-io", "--object", f"tls-creds-psk,id=tls,endpoint=client,{credentials}", "--image-opts",
                f"{options},tls-creds=tls", f"--cmd=read -P {DATA[0]} 0 {LBA_SIZE}", "--cmd=write 0 1M")
    assert run_command("qemu-io", "--image-opts", options, "--cmd=read 0 512", check=False).returncode != 0
    assert "data" not in run_command("nbdinfo", "--list", cluster.get_nbd_uri(""), check=False).stdout


def test_a_certificate_does_not_replace_the_key_of_a_host(make_cluster):
    cluster = make_cluster()
    certificate, key = cluster.scratch_directory / "ca-cert.pem", cluster.scratch_directory / "key.pem"
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate,
                "-subj", "/CN=vdarray")
    cluster.start({"nbd.tls_certificate_file": certificate, "nbd.tls_key_file": key}).create_volumes("data")
    run_command("ip", "address", "add", HOST_ADDRESSES[0], "dev", "lo")
    cluster.run_cli("host", "add", "db", "--address", HOST_ADDRESSES[0])
    cluster.run_cli("host", "grant", "db", "data")
    connect_nbd(cluster, add_secret(cluster)).pwrite(DATA, 0)
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_verify_peer(False)
    handle.set_tls_certificates(str(cluster.scratch_directory))
    handle.set_export_name("data")
    server = ("127.0.0.1", cluster.get_node(0)["nbd_port"])
    with pytest.raises(nbd.Error, match="policy"):
        handle.connect_socket(socket.create_connection(server, source_address=(HOST_ADDRESSES[0], 0)).detach())


def test_a_rotation_ends_only_the_connections_of_the_removed_secret(cluster, volume_id):
    old_secret, new_secret = add_secret(cluster), add_secret(cluster)
    assert "limit" in cluster.get_cli_error("host", "add-secret", "db")
    old_handle, new_handle = connect_nbd(cluster, old_secret), connect_nbd(cluster, new_secret)
    with connect_nvme(cluster, old_secret) as old_association, connect_nvme(cluster, new_secret, 1) as new_association:
        cluster.run_cli("host", "remove-secret", "db", old_secret["id"])
        with pytest.raises(ConnectionResetError):
            receive_exactly(old_association.io_queue, 1)
        new_association.write_data(volume_id, DATA)
    wait_until(lambda: "of its host was removed" in cluster.read_log(CONTROLLERS[0]), "the NBD connection is closed")
    for run_request, error_type in [(lambda: old_handle.pread(LBA_SIZE, 0), nbd.Error),
                                    (lambda: connect_nbd(cluster, old_secret), nbd.Error),
                                    (lambda: connect_nvme(cluster, old_secret, 1), AuthenticationFailure)]:
        with pytest.raises(error_type):
            run_request()
    assert cluster.run_cli("host", "remove-secret", "db", old_secret["id"], check=False).returncode == 3
    assert "--disable-authentication" in cluster.get_cli_error("host", "remove-secret", "db", new_secret["id"])
    assert cluster.run_json("host", "list")[0]["secret_ids"] == [new_secret["id"]]
    cluster.run_cli("host", "remove-secret", "db", new_secret["id"], "--disable-authentication")
    assert new_handle.pread(LBA_SIZE, 0) == connect_host(cluster, "data").pread(LBA_SIZE, 0) == DATA


def test_removing_a_secret_closes_an_io_queue_that_has_proved_only_that_secret(cluster, volume_id):
    old_secret, new_secret = add_secret(cluster), add_secret(cluster)
    secrets = iter([new_secret, old_secret])  # Of the admin queue and of the I/O queue.
    with create_association(cluster, 1, authenticate=lambda *queue: authenticate_queue(*queue, next(secrets))) as host:
        host.write_data(volume_id, DATA)
        cluster.run_cli("host", "remove-secret", "db", old_secret["id"])
        with pytest.raises(ConnectionError):
            host.read_data(volume_id, LBA_SIZE, 0)


def test_a_rotation_ends_an_nbd_connection_that_predates_the_first_secret(cluster, volume_id):
    handle = connect_host(cluster, "data", controller=1)
    first_secret, _ = add_secret(cluster), add_secret(cluster)
    handle.pwrite(DATA, 0)
    cluster.run_cli("host", "remove-secret", "db", first_secret["id"])
    with pytest.raises(nbd.Error):
        handle.pread(LBA_SIZE, 0)


def test_connections_continue_when_authentication_is_disabled_and_enabled(cluster, volume_id):
    old_secret = add_secret(cluster)
    handle = connect_nbd(cluster, old_secret)
    with connect_nvme(cluster, old_secret) as association:
        cluster.run_cli("host", "remove-secret", "db", old_secret["id"], "--disable-authentication")
        association.write_data(volume_id, DATA)
        assert handle.pread(LBA_SIZE, 0) == DATA
        first_secret, _ = add_secret(cluster), add_secret(cluster)
        assert association.read_data(volume_id, LBA_SIZE, 0) == handle.pread(LBA_SIZE, 0) == DATA
        cluster.run_cli("host", "remove-secret", "db", first_secret["id"])
        with pytest.raises(ConnectionError):
            association.read_data(volume_id, LBA_SIZE, 0)
    with pytest.raises(nbd.Error):
        handle.pread(LBA_SIZE, 0)


def test_secrets_survive_a_restart_and_appear_nowhere(cluster, volume_id):
    secret = add_secret(cluster)
    cluster.stop()
    cluster.start()
    connect_nvme(cluster, secret).close()
    connect_nbd(cluster, secret).shutdown()
    bundle_path = cluster.scratch_directory / "bundle.tar.gz"
    cluster.run_cli("support-bundle", "--output", bundle_path)
    with tarfile.open(bundle_path) as bundle:
        contents = [bundle.extractfile(member).read() for member in bundle if member.isfile()]
    for arguments in [["status"], ["events"], ["host", "list"], ["host", "connect-command", "db"]]:
        contents.append(cluster.run_cli(*arguments, "--json").stdout.encode())
    contents += [path.read_bytes() for path in cluster.directory.rglob("*")
                 if path.is_file() and path.stat().st_size < 2**22]
    assert any(HOST_NQN.encode() in content and b"\0" in content for content in contents), "no copy of the catalog"
    texts = [secret[name].split(":")[2] for name in ("dhchap_secret", "dhchap_ctrl_secret")]
    patterns = [text.encode() for text in [*texts, secret["nbd_key"]]]
    patterns += [bytes.fromhex(secret["nbd_key"]), *(base64.b64decode(text)[:-4] for text in texts)]
    assert not [pattern for pattern in patterns for content in contents if pattern in content]


def test_a_restore_keeps_the_newest_secrets_and_no_reservation(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "1s"})
    volume_id = cluster.create_volumes("data")[0]["id"]
    with ReservingHost(cluster, volume_id, 1) as holder:
        assert [holder.register_key(), holder.acquire_reservation(WRITE_EXCLUSIVE)] == [0, 0]
    cluster.run_cli("host", "add", "db", "--nqn", HOST_NQN)
    cluster.run_cli("host", "grant", "db", "data")
    old_secret = add_secret(cluster)
    cluster.run_cli("array", "hold", "before")
    new_secret = add_secret(cluster)
    cluster.run_cli("host", "remove-secret", "db", old_secret["id"])
    wait_until_restorable(cluster)
    replace_nodes(cluster)
    run_restore(cluster, "--hold", "before", "--replace-source")
    cluster.start()
    with pytest.raises(AuthenticationFailure):
        connect_nvme(cluster, old_secret)
    with connect_nvme(cluster, new_secret) as association:
        association.write_data(get_namespace_id(cluster, "db", "data"), DATA)
