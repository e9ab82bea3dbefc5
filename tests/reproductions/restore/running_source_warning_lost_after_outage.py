"""A restored array must warn while its source runs with the same NVMe identifiers.

Trigger: the object store is stopped for 15 s. After it has returned, the whole old array starts.
Expected: `status` of the restored array has the warning within 60 s.
--control: no outage.
"""
import time

from restore_support import Array, IS_CONTROL, VOLUMES, run_main, wait_until


def detect_fault():
    source = Array("source").start_array()
    restored = Array("restored").start_empty_bucket()
    source.create_volumes(*VOLUMES)
    source.fill_volumes()
    source.wait_until_restorable()
    source.kill_all_nodes()
    restored.set_config_value("object_store.endpoint", source.get_endpoint())
    restored.start_blank_drives()
    restored.restore_array()
    restored.start_controllers()
    restored.wait_until_healthy()
    if not IS_CONTROL:
        source.kill_nodes("object-store")
        time.sleep(15)
        source.start_nodes("object-store")
        restored.wait_until_healthy()
    source.start_nodes(*source.list_drives())
    source.start_controllers()
    source.wait_until_healthy()
    try:
        wait_until(lambda: "same NVMe identifiers" in restored.describe_status(), "status has the warning")
        return False
    except TimeoutError:
        return True
    finally:
        print("old array:", source.describe_status())
        print("restored array:", restored.describe_status())


run_main(detect_fault)
