"""`status` says healthy and `array verify` exits 0 although the array has itself stored sectors as lost.

Trigger: the local disks are lost and the bucket lacks its strips for a while. A client writes 512 bytes into flushed 4
KiB blocks. The operator then follows "Data is unrecoverable" in docs/operations.md: puts the objects back from a copy,
and runs `array verify`.
Expected: the blocks are readable again, or else `status` is not healthy and `array verify` exits 1.
--control writes whole 4 KiB blocks instead.
"""
import os
import re
import sys
import time

import admin_support
import field
import nbd

OFFSETS = range(0, 2 * field.MIB, 256 * 1024)


def detect_fault():
    field.start_array()
    field.run_cli("volume", "create", "ledger", "--size", "1G")
    expected = bytearray(os.urandom(2 * field.MIB))
    field.write_data(field.open_volume("ledger"), expected)
    field.wait_until_flushed()
    listing = field.send_to_stand_in("GET", "/vdarray?list-type=2")[1].decode()
    keys = [key for key in re.findall("<Key>(.*?)</Key>", listing) if "/strips/" in key]
    copies = {key: field.send_to_stand_in("GET", f"/vdarray/{key}")[1] for key in keys}
    assert copies, "the bucket has no strips"

    # The denial keeps the drives from uploading the strips again before their local disks are gone.
    denial = f'[{{"operations": ["PUT"], "prefix": "{keys[0].split("/")[0]}/strips/"}}]'
    field.send_to_stand_in("PUT", "/?denials", denial)
    for key in keys:
        field.send_to_stand_in("DELETE", f"/vdarray/{key}")
    for name in field.DRIVES:
        for path in (field.ARRAY_DIRECTORY / name / "data").iterdir():
            path.unlink()
    time.sleep(3)
    field.send_to_stand_in("PUT", "/?denials", "[]")
    handle = field.open_volume("ledger")
    write_size = 4096 if "--control" in sys.argv else 512
    for offset in OFFSETS:
        expected[offset:offset + write_size] = os.urandom(write_size)
        field.write_data(handle, expected[offset:offset + write_size], offset)
    time.sleep(8)
    print(f"  without the objects: {field.describe_status()[:130]}")

    for key, data in copies.items():
        assert field.send_to_stand_in("PUT", f"/vdarray/{key}", data)[0] == 200
    field.run_cli("array", "verify", "--quick", check=False)
    admin_support.wait_until(lambda: field.get_status()["health"] == "healthy", 30)
    verification = field.run_cli("array", "verify", check=False)
    health = field.get_status()["health"]
    unreadable_count = 0
    for offset in OFFSETS:
        try:
            unreadable_count += (
                field.read_data(field.open_volume("ledger"), 4096, offset) != expected[offset:offset + 4096]
            )
        except nbd.Error:
            unreadable_count += 1
    print(
        f"  with the objects: health={health}, `array verify` exits {verification.returncode}, "
        f"unreadable blocks: {unreadable_count} of {len(OFFSETS)}"
    )
    time.sleep(3)
    print(
        f"  after those reads: {field.describe_status()[:130]}, "
        f"store_read_errors_total={field.sum_metric('store_read_errors_total', ['controller-0', 'controller-1'])}"
    )
    return unreadable_count > 0 and (health == "healthy" or verification.returncode == 0)


field.run_main(detect_fault)
