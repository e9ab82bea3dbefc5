"""The history check detects each kind of anomaly, and accepts valid concurrent histories."""

import itertools
import math
import random

import pytest

from history_check import check_history
from payload import decode_payload, encode_payload
from records import CORRUPT_ID, SECTOR_SIZE, ZERO_ID, Operation

UNANSWERED = math.inf


def create_write(write_id, send_time, reply_time, sector_count=2, kind="write", fenced_ids=()):
    return Operation(write_id, kind, 0, sector_count * SECTOR_SIZE, send_time, reply_time, fenced_ids=fenced_ids)


def create_read(send_time, reply_time, write_ids, first_sector=0):
    """write_ids has the source of each sector."""
    extents = [(index * SECTOR_SIZE, SECTOR_SIZE, write_id) for index, write_id in enumerate(write_ids, first_sector)]
    return Operation(100 + send_time, "read", extents[0][0], len(extents) * SECTOR_SIZE, send_time, reply_time, extents)


SEQUENTIAL_WRITES = [create_write(1, 0, 1), create_write(2, 2, 3)]
UNANSWERED_OVERWRITE = [create_write(1, 0, 1), create_write(2, 2, UNANSWERED)]
RESENT_WRITE = [create_write(1, 0, UNANSWERED), create_write(2, 2, 3, fenced_ids=[1])]
ZEROED_WRITE = [create_write(1, 0, 1), create_write(2, 2, 3, kind="zero")]


@pytest.mark.parametrize("expected_kind, operations", [
    ("stale read", [*SEQUENTIAL_WRITES, create_read(4, 5, [1, 1]), create_read(6, 7, [2, 2])]),
    ("stale read", [*UNANSWERED_OVERWRITE, create_read(4, 5, [2, 2]), create_read(6, 7, [1, 1])]),
    ("lost write", [*SEQUENTIAL_WRITES, create_read(4, 5, [1, 1])]),
    ("lost write", [create_write(1, 0, 1), create_read(4, 5, [ZERO_ID, ZERO_ID])]),
    ("lost write", [*ZEROED_WRITE, create_read(4, 5, [1, 1])]),
    ("lost write", [*ZEROED_WRITE, create_write(3, 4, 5), create_read(6, 7, [ZERO_ID, ZERO_ID])]),
    ("torn write", [*UNANSWERED_OVERWRITE, create_read(4, 5, [2, 1])]),
    ("torn write", [create_write(1, 0, 3), create_write(2, 1, 3), create_read(4, 5, [1, 2])]),
    ("torn write", [create_write(1, 0, 1), create_read(4, 5, [1, ZERO_ID])]),
    ("torn write", [create_write(1, 0, 1, 256), create_write(2, 3, 6), create_read(4, 5, [2] + [1] * 255)]),
    ("stale read", [*UNANSWERED_OVERWRITE, create_read(4, 5, [2]), create_read(6, 7, [1], first_sector=1)]),
    ("resurrected write", [*RESENT_WRITE, create_read(4, 5, [1, 1])]),
    ("resurrected write", [*RESENT_WRITE, create_write(3, 4, 5), create_read(6, 7, [1, 1])]),
    ("corrupt read", [create_write(1, 0, 1), create_read(4, 5, [1, CORRUPT_ID])]),
    ("corrupt read", [create_read(0, 1, [1, 1]), create_write(1, 2, 3)]),
])
def test_anomaly_is_detected(expected_kind, operations):
    assert {violation.kind for violation in check_history(operations)} == {expected_kind}


@pytest.mark.parametrize("operations", [
    [*UNANSWERED_OVERWRITE, create_read(4, 5, [1, 1]), create_read(6, 7, [2, 2])],
    [*RESENT_WRITE, create_read(1, 2, [1, 1]), create_read(4, 5, [2, 2])],
    [*ZEROED_WRITE, create_read(4, 5, [ZERO_ID, ZERO_ID])],
    [create_write(1, 0, 1, 256), create_write(2, 2, UNANSWERED, 256), create_read(4, 5, [2] * 128 + [1] * 128)],
])
def test_valid_history_is_accepted(operations):
    assert check_history(operations) == []


def is_linearizable(operations):
    """Tries every order of the operations on one sector."""
    def is_valid_order(order):
        value = ZERO_ID
        for operation in order:
            if operation.kind != "read":
                value = operation.id if operation.kind == "write" else ZERO_ID
            elif operation.extents[0][2] != value:
                return False
        return all(first.send_time < second.reply_time for first, second in itertools.combinations(order, 2))

    return any(map(is_valid_order, itertools.permutations(operations)))


@pytest.mark.parametrize("third_kind", ["write", "zero"])
def test_result_agrees_with_exhaustive_search(third_kind):
    random_source = random.Random(1)
    for _ in range(1000):
        times = [(start, start + random_source.random()) for start in (random_source.random() for _ in range(6))]
        values = [ZERO_ID, 1, 2, 3] if third_kind == "write" else [ZERO_ID, 1, 2]
        operations = [create_write(1, times[0][0], UNANSWERED, 1), create_write(2, *times[1], 1),
                      create_write(3, *times[2], 1, third_kind),
                      *(create_read(*interval, [random_source.choice(values)]) for interval in times[3:])]
        if is_linearizable(operations):
            assert check_history(operations) == []
        elif third_kind == "write":
            assert check_history(operations) != []


def test_decoding_detects_a_changed_byte_and_a_misplaced_sector():
    data = encode_payload(7, 4096, 1024, 42)
    assert decode_payload(7, 4096, data + bytes(512)) == [[4096, 1024, 42], [5120, 512, ZERO_ID]]
    assert decode_payload(7, 4096, data[:-1] + bytes([data[-1] ^ 1])) == [[4096, 512, 42], [4608, 512, CORRUPT_ID]]
    assert decode_payload(7, 0, data) == [[0, 1024, CORRUPT_ID]]
    assert decode_payload(8, 4096, data) == [[4096, 1024, CORRUPT_ID]]
