"""`array hold` and `array release` must work while one controller has no access to the bucket.

Trigger: the bucket denies the credentials of the leader. Its shards move to the peer, and the restore point stays
current. docs/operations.md: "The other nodes take over their work".
Expected: both commands succeed within 20 s.
--control: the follower's credentials are denied.
"""
import os

from restore_support import Array, CONTROLLERS, IS_CONTROL, VOLUMES, print_result, run_main


def detect_fault():
    array = Array("array").start_array()
    array.kill_nodes(*CONTROLLERS)
    for name in CONTROLLERS:
        os.environ.update(AWS_ACCESS_KEY_ID=name, AWS_SECRET_ACCESS_KEY="dummy")
        array.start_nodes(name)
    os.environ["AWS_ACCESS_KEY_ID"] = "operator"
    status = array.wait_until_healthy()
    array.create_volumes(*VOLUMES)
    array.run_cli("array", "hold", "earlier")
    denied_name = next(entry["name"] for entry in status["controllers"] if entry["is_leader"] != IS_CONTROL)
    array.set_denials([{"access_key_id": denied_name}])
    array.wait_for_status(
        lambda status: any(entry["shard_count"] == 8 for entry in status["controllers"]), "shards moved"
    )
    array.fill_volumes()
    array.wait_until_restorable()
    results = [
        array.run_cli("array", *arguments, "--timeout", "20s", check=False)
        for arguments in (["hold", "nightly"], ["release", "earlier"])
    ]
    print_result("array hold nightly", results[0])
    print_result("array release earlier", results[1])
    print(f"lag_seconds={array.get_status()['object_store']['lag_seconds']}", array.describe_status())
    return any(result.returncode for result in results)


run_main(detect_fault)
