"""`array adopt-bucket` without --force must be refused if the local strips are damaged.

Trigger: a power cut loses 10% of the unsynced pages in the second half of each slot file. The nodes start at an empty
bucket, and the command runs 10 s later, after the drives have read their newest strips.
Expected: the command is refused, or every volume stays readable.
--control: only 2 drives lose pages.
"""
import os
import random
import time
from restore_support import Array, CONTROLLERS, IS_CONTROL, MIB, VOLUMES, print_result, run_main

PAGE_SIZE = 4096


def zero_random_pages(path, generator):
    page_count = path.stat().st_size // PAGE_SIZE
    with open(path, "r+b") as slot_file:
        for index in generator.sample(range(page_count // 2, page_count), page_count // 20):
            os.pwrite(slot_file.fileno(), bytes(PAGE_SIZE), index * PAGE_SIZE)


def detect_fault():
    array = Array("production").start_array("log.device_size=32MiB", drive_count=7)
    new_bucket = Array("new").start_empty_bucket(drive_count=7)
    array.create_volumes(*VOLUMES)
    contents = array.fill_volumes(4 * MIB)
    array.wait_until_restorable()
    array.wait_until_healthy()
    array.kill_all_nodes()
    generator = random.Random(1)
    for name in array.list_drives()[: 2 if IS_CONTROL else 7]:
        zero_random_pages(next((array.directory / name / "data").glob("*-slots-*")), generator)
    array.set_config_value("object_store.endpoint", new_bucket.get_endpoint())
    array.start_nodes(*array.list_drives(), *CONTROLLERS)
    time.sleep(10)
    print("status advises adopt-bucket:", "adopt-bucket" in array.describe_status())
    result = array.run_cli("array", "adopt-bucket", check=False)
    print_result("adopt-bucket", result)
    if result.returncode != 0:
        return False
    time.sleep(8)
    failures = array.find_read_failures(contents)
    print(f"read failures: {failures}\n{array.describe_status()[:400]}")
    return bool(failures)


run_main(detect_fault)
