"""The admin port buffers a request of any size, also without the token, although docs/security.md limits it to 1 MiB.

Trigger: one connection to a node's admin port sends 512 MiB as (a) bytes without a line break, such as a disk image
that goes to the wrong port, (b) header lines, both without a token, or (c) a chunked body, with the token.
Expected: the node ends the connection, and its peak resident size grows by less than 128 MiB.
--control sends the same amount as a body with Content-Length, for which the limit is enforced.
"""
import sys

import admin_support
import field

SIZE_MIB = 512


def measure_memory_growth(node_name, description, head, block):
    initial_mib = admin_support.get_resident_mib(node_name, "VmHWM")
    sent_mib = 0
    with admin_support.connect_to_admin_port(node_name, timeout=30) as connection:
        try:
            connection.sendall(head)
            while sent_mib < SIZE_MIB:
                connection.sendall(block)
                sent_mib += 1
        except OSError:
            pass
        growth_mib = admin_support.get_resident_mib(node_name, "VmHWM") - initial_mib
    print(f"  {node_name}, {description}: sent {sent_mib} MiB, peak resident size grew by {growth_mib} MiB")
    return growth_mib


def detect_fault():
    field.start_array()
    post_head = (
        f"POST /v1/volumes HTTP/1.1\r\nAuthorization: Bearer {admin_support.read_token()}\r\n"
        "Content-Type: application/json\r\n"
    ).encode()
    spaces = b" " * field.MIB
    cases = [
        ("controller-0", "no line break, no token", b"", bytes(field.MIB)),
        ("drive-00", "header lines, no token", b"GET /metrics HTTP/1.1\r\n", (b"X: " + b"a" * 4091 + b"\r\n") * 256),
        (
            "controller-1",
            "chunked body",
            post_head + b"Transfer-Encoding: chunked\r\n\r\n",
            b"100000\r\n" + spaces + b"\r\n",
        ),
    ]
    if "--control" in sys.argv:
        cases = [
            (
                "controller-0",
                "Content-Length",
                post_head + b"Content-Length: %d\r\n\r\n" % (SIZE_MIB * field.MIB),
                spaces,
            )
        ]
    return max([measure_memory_growth(*case) for case in cases]) >= 128


field.run_main(detect_fault)
