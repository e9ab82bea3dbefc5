"""`array verify --bucket-only --json` prints a log line before its JSON, so a script cannot parse it.

Trigger: the credentials cover only the array's prefix, as docs/recovery.md allows with --array-id.
Expected (CLI5): standard output is one JSON document. --control omits the access rule.
"""
import json
import os

from restore_support import IS_CONTROL, VOLUMES, Array, qualified_names, run_main


def detect_fault():
    array = Array("production").start_array()
    array.create_volumes(*VOLUMES)
    array.run_cli("array", "hold", "nightly")
    array_id = array.get_status()["array_id"]
    os.environ.update(AWS_ACCESS_KEY_ID="backup", AWS_SECRET_ACCESS_KEY="test-secret")
    if not IS_CONTROL:
        array.set_denials([{"access_key_id": "backup", "prefix": "start-up-check"}])
    result = array.verify_bucket("--hold", qualified_names["nightly"], "--array-id", array_id, "--json")
    assert result.returncode == 0, result.stderr
    print(result.stdout[:300])
    try:
        return not json.loads(result.stdout)["is_whole"]
    except json.JSONDecodeError:
        return True


run_main(detect_fault)
