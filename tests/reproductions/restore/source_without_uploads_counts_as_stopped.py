"""A restore must refuse a running source without a hold, or give its volumes new NVMe identifiers.

Trigger: the source's bucket is at its quota, so it denies every PUT. The source keeps serving, and a drill in another
bucket runs `array restore` without options.
Expected: the restore is refused or is a drill.
--control: the bucket denies nothing.
"""
import json

from restore_support import Array, IS_CONTROL, VOLUMES, print_result, run_main


def detect_fault():
    source = Array("source").start_array()
    drill = Array("drill").start_empty_bucket()
    source.create_volumes(*VOLUMES)
    source.fill_volumes()
    source.wait_until_restorable()
    drill.set_config_value("restore_source.endpoint", source.get_endpoint())
    drill.start_blank_drives()
    if not IS_CONTROL:
        source.set_denials([{"operations": ["PUT"]}])
    result = drill.restore_array("--json", check=False)
    source.fill_volumes()
    if result.returncode != 0:
        print_result("array restore", result)
        return False
    restore = json.loads(result.stdout)
    print({key: restore[key] for key in ("is_source_running", "is_drill")}, "while the source acknowledges writes")
    return not restore["is_drill"]


run_main(detect_fault)
