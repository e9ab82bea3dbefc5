"""A fork of a running array is accepted if the original's token uploads are slow.

Trigger: the bucket takes 3 s (--delay=SECONDS) for each PUT of a token. The drives are copied, and the copy starts 8 s
later with the same addresses on another network, while the original runs and renews its tokens.
Expected: the fork waits, and is refused. --control omits the delay. --all delays every PUT.
"""
import os
import shutil
import socket
import sys
import threading
import time
from contextlib import suppress

from fork_support import Fork, faults, relay_connections
from takeover_support import CONTROLLERS, DRIVES, MIB, OBJECT_STORE, NbdClient, run_main


def detect_bug(array, is_control):
    array.start("store.flush_age=200ms", "log.device_size=32MiB")
    port = array.nodes[OBJECT_STORE]["s3_port"]
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    proxy_port = listener.getsockname()[1]
    threading.Thread(target=relay_connections, args=(listener, ("127.0.0.1", port)), daemon=True).start()
    proxy_config_path = array.directory / "proxy.toml"
    proxy_config_path.write_text(array.config_path.read_text().replace(f":{port}", f":{proxy_port}"))
    array.kill_nodes(*CONTROLLERS, *DRIVES)
    array.start_nodes(*DRIVES, *CONTROLLERS, config_path=proxy_config_path)
    array.wait_until_healthy()
    shutil.copy(proxy_config_path, array.config_path)
    array.nodes[OBJECT_STORE]["s3_port"] = proxy_port
    name = array.create_volumes(1)[0]["name"]
    NbdClient(name, 0).write_data(0, os.urandom(4 * MIB))
    time.sleep(7)
    delay = next((float(word[8:]) for word in sys.argv if word.startswith("--delay=")), 3)
    faults["put_delay"] = 0 if is_control else delay
    live_paths = set((array.directory / OBJECT_STORE).glob("*+strips+*"))
    fork = Fork(array)
    time.sleep(8)
    print("original:", array.describe_status(CONTROLLERS[0]))
    fork.start_nodes(*DRIVES, *CONTROLLERS)

    def overwrite_volume():
        client = NbdClient(name, 0, timeout=2)
        client.send_request(client.TRIM, 0, 4 * MIB)
        client.receive_reply()

    is_accepted, start_time = False, time.monotonic()
    while not is_accepted and time.monotonic() < start_time + 30:
        with suppress(OSError):
            fork.run_function(overwrite_volume)
            is_accepted = True
        time.sleep(0.1)
    print(f"{is_accepted=} after {time.monotonic() - start_time:.1f} s")
    deleted_paths = set()
    for _ in range(300 if is_accepted else 1):
        deleted_paths |= {path for path in live_paths if not path.exists()}
        time.sleep(0.1)
    print(f"{len(deleted_paths)} of the original's {len(live_paths)} live strips were deleted")
    print("fork:", fork.describe_status(CONTROLLERS[0])[:500])
    print("original:", array.describe_status(CONTROLLERS[0])[:700])
    return is_accepted


run_main(detect_bug)
