"""`host revoke` reports success before the other controller enforces it.

Trigger: an operator moves a volume from old-host to new-host, and revokes old-host's grant through the leader's API
while the follower is paused for about 0.3 s, which is below array.failure_timeout. After the 200, new-host writes a
block. Only then does old-host send a write of that block on its NVMe path to the follower. With --no-pause there is no
fault: the write follows the API's 200 at once, 40 times.
Expected: a write that is sent after the revocation has returned gets an error or a reset, and new-host's data stays.
--control waits 1 s between the revocation and the write.
"""
import re
import signal
import sys
import threading
import time

import admin_support
import field

sys.path.insert(0, "tests/cluster")
import nvme_host  # noqa: E402

OLD_NQN, NEW_NQN = "nqn.2027-01.test:old-host", "nqn.2027-01.test:new-host"


def is_acknowledged(association):
    try:
        nvme_host.receive_result(association.io_queue)
        return True
    except (AssertionError, OSError):
        return False


def grant_volume(host, volume):
    """Returns its namespace id."""
    reply = admin_support.call_api("POST", f"/v1/hosts/{host}/grant", {"volumes": [volume["name"]]})
    assert reply[0] == 200, reply
    return reply[1]["namespace_ids"][volume["name"]]


def revoke_old_host(volume, leader):
    reply = admin_support.call_api("POST", "/v1/hosts/old-host/revoke", {"volumes": [volume["name"]]}, leader["name"])
    assert reply[0] == 200, reply


def detect_fault():
    field.start_array()
    volumes = admin_support.call_api("POST", "/v1/volumes", {"names": ["a", "b"], "size_bytes": 2**30})[1]
    field.run_cli("host", "add", "old-host", "--nqn", OLD_NQN)
    field.run_cli("host", "add", "new-host", "--nqn", NEW_NQN)
    subsystem_nqn = re.search(r"--nqn=(\S+)", field.run_cli("host", "connect-command").stdout).group(1)
    is_paused = "--no-pause" not in sys.argv
    attempt_count, acknowledged_count, overwritten_count = 5 if is_paused else 40, 0, 0
    for _ in range(attempt_count):
        admin_support.wait_until_healthy()
        follower, leader = sorted(field.get_status()["controllers"], key=lambda node: node["is_leader"])
        volume = next(volume for volume in volumes if volume["owner"] == leader["name"])
        new_id, old_id = grant_volume("new-host", volume), grant_volume("old-host", volume)
        with nvme_host.Association(follower["nvme_port"], subsystem_nqn, OLD_NQN) as old_path:
            old_path.write_data(old_id, b"0" * 4096)
            late_write = nvme_host.encode_write(old_id, b"O" * 4096)
            if not is_paused:
                revoke_old_host(volume, leader)
                old_path.io_queue.sendall(late_write)
                acknowledged_count += is_acknowledged(old_path)
                continue
            admin_support.signal_node(follower["name"], signal.SIGSTOP)
            resume_timer = threading.Timer(0.6, admin_support.signal_node, [follower["name"], signal.SIGCONT])
            resume_timer.start()  # For a revocation that waits for the follower.
            revoke_old_host(volume, leader)
            with nvme_host.Association(leader["nvme_port"], subsystem_nqn, NEW_NQN) as new_path:
                new_path.write_data(new_id, b"N" * 4096)
                if "--control" in sys.argv:
                    time.sleep(1)
                try:
                    old_path.io_queue.sendall(late_write)
                except OSError:
                    pass
                resume_timer.cancel()
                admin_support.signal_node(follower["name"], signal.SIGCONT)
                acknowledged_count += is_acknowledged(old_path)
                overwritten_count += new_path.read_data(new_id, 4096, 0) != b"N" * 4096
        time.sleep(2)
    print(
        f"  of {attempt_count} writes sent after the revocation returned, {acknowledged_count} were acknowledged, and "
        f"{overwritten_count} replaced new-host's acknowledged block"
    )
    return acknowledged_count + overwritten_count > 0


field.run_main(detect_fault)
