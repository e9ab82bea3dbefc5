"""A restored array must warn while an earlier array with the same NVMe identifiers runs in its bucket.

Trigger: A is restored as B, which serves and is then lost. The operator goes back to A's hold, which gives C. B and C
have the identifiers of A. The whole of B then starts.
Expected: the second restore is refused or is a drill, or `status` of B or C has the warning within 25 s.
--control: C is restored from B.
"""
from restore_support import Array, IS_CONTROL, print_result, run_main, wait_until


def detect_fault():
    first = Array("first").start_array(drive_count=7)
    second = Array("second").start_empty_bucket(drive_count=7)
    second.set_config_value("object_store.endpoint", first.get_endpoint())
    first.create_volumes("ledger")
    first.fill_volumes(volumes=["ledger"])
    first.run_cli("array", "hold", "nightly")
    first.kill_all_nodes()
    first.start_blank_drives()
    assert "keep their NVMe identifiers" in first.restore_array().stdout
    first.start_controllers()
    array_id = first.wait_until_healthy()["array_id"]
    first.kill_all_nodes()

    second.start_blank_drives()
    result = second.restore_array(*(["--array-id", array_id] if IS_CONTROL else ["--hold", "nightly"]), check=False)
    print_result("second restore", result)
    if "keep their NVMe identifiers" not in result.stdout:
        return False
    second.start_controllers()
    first.start_nodes(*first.list_drives())
    first.start_controllers()
    try:
        wait_until(lambda: "same NVMe" in first.describe_status() + second.describe_status(), "a warning", 25)
        return False
    except TimeoutError:
        return True
    finally:
        print(f"B: {first.describe_status()}\nC: {second.describe_status()}")


run_main(detect_fault)
