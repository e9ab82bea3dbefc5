"""The host's side of DH-HMAC-CHAP, for nvme_host.Association."""

import base64
import functools
import hashlib
import hmac
import os
import struct

from harness import run_command
from nvme_host import FABRICS, encode_command, receive_completion

AUTHENTICATION_SEND, AUTHENTICATION_RECEIVE, SELECTOR = 5, 6, 0xE9010100
NEGOTIATE, CHALLENGE, REPLY, SUCCESS1, SUCCESS2, FAILURE1 = 0, 0x101, 0x201, 0x301, 0x401, 0xF100
HASH_NAMES = {1: "sha256", 2: "sha384", 3: "sha512"}
GROUP_NAMES = {1: "ffdhe2048", 2: "ffdhe3072", 3: "ffdhe4096"}
TRANSACTION_ID = 7


class AuthenticationFailure(Exception):
    """Its argument is the explanation code of AUTH_Failure1."""


@functools.cache
def get_prime(group_id):
    parameters = run_command("openssl", "genpkey", "-genparam", "-algorithm", "DH", "-pkeyopt",
                             f"group:{GROUP_NAMES[group_id]}").stdout
    return int(run_command("openssl", "asn1parse", input=parameters).stdout.splitlines()[1].rpartition(":")[2], 16)


def send_message(queue, message_type, body=b""):
    message = struct.pack("<H2xH", message_type, TRANSACTION_ID) + body
    queue.sendall(encode_command(FABRICS, AUTHENTICATION_SEND, (SELECTOR, len(message), 0), message))
    assert receive_completion(queue)[0] == 0


def receive_message(queue, expected_type):
    queue.sendall(encode_command(FABRICS, AUTHENTICATION_RECEIVE, (SELECTOR, 4096, 0), transfer_size=4096))
    status, _, message = receive_completion(queue, 4096)
    message_type, transaction_id = struct.unpack_from("<H2xH", message)
    if message_type == FAILURE1:
        raise AuthenticationFailure(message[7])
    assert (status, message_type, transaction_id) == (0, expected_type, TRANSACTION_ID)
    return message[6:]


def authenticate_queue(queue, subsystem_nqn, host_nqn, secret, hash_id=1, group_id=0, is_mutual=True):
    """secret is the output of `host add-secret --json`."""
    send_message(queue, NEGOTIATE, struct.pack("<BBBxBBB29xB29x", 0, 1, 1, 1, 1, hash_id, group_id))
    body = receive_message(queue, CHALLENGE)
    size, value_size, sequence_number = struct.unpack_from("<B3xHI", body)
    hash_name, public_value = HASH_NAMES[hash_id], b""
    if group_id:
        exponent, prime = int.from_bytes(os.urandom(32)), get_prime(group_id)
        public_value = pow(2, exponent, prime).to_bytes(value_size)
        shared_secret = pow(int.from_bytes(body[10 + size:][:value_size]), exponent, prime).to_bytes(value_size)

    def compute_response(key_name, challenge, number, names):
        if group_id:
            challenge = hmac.digest(hashlib.new(hash_name, shared_secret).digest(), challenge, hash_name)
        key = base64.b64decode(secret[key_name].split(":")[2])[:-4]
        return hmac.digest(key, challenge + struct.pack("<IHx", number, TRANSACTION_ID) + names, hash_name)

    names = b"HostHost" + host_nqn + b"\0" + subsystem_nqn
    response, challenge = compute_response("dhchap_secret", body[10:][:size], sequence_number, names), os.urandom(size)
    send_message(queue, REPLY, struct.pack("<BxBxHI", size, is_mutual, value_size, 9) + response + challenge
                 + public_value)
    body = receive_message(queue, SUCCESS1)
    if is_mutual:
        names = b"Controller" + subsystem_nqn + b"\0" + host_nqn
        assert body[10:][:size] == compute_response("dhchap_ctrl_secret", challenge, 9, names)
        send_message(queue, SUCCESS2)
