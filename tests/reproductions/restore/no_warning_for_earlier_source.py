"""A restored array must warn while an earlier array of its chain runs with the same NVMe identifiers.

Trigger: array A is restored as B, and B as C. All have the same NVMe identifiers and bucket. The whole of A then
starts.
Expected: `status` of C has the warning within 40 s.
--control: there is no second restore, and B must warn.
"""
from restore_support import Array, IS_CONTROL, VOLUMES, run_main, wait_until


def detect_fault():
    source = Array("source").start_array()
    restored = Array("restored").start_empty_bucket()
    source.create_volumes(*VOLUMES)
    source.fill_volumes()
    source.wait_until_restorable()
    array_id = source.get_status()["array_id"]
    source.kill_all_nodes()
    restored.set_config_value("object_store.endpoint", source.get_endpoint())
    for _ in range(1 if IS_CONTROL else 2):
        restored.kill_all_nodes()
        restored.start_blank_drives()
        assert "keep their NVMe identifiers" in restored.restore_array("--array-id", array_id).stdout
        restored.start_controllers()
        array_id = restored.wait_until_healthy()["array_id"]
    source.start_nodes(*source.list_drives())
    source.start_controllers()
    try:
        wait_until(lambda: "same NVMe identifiers" in restored.describe_status(), "status has the warning", 40)
        return False
    except TimeoutError:
        return True
    finally:
        print("old array:", source.describe_status())
        print("restored array:", restored.describe_status())


run_main(detect_fault)
