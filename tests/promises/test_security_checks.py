"""The checks of the audit log and of encryption detect their violations."""

import pytest

from audit_check import check_audit_log
from payload import BODY_POOL, encode_sector
from plaintext_check import find_plaintext_files
from records import TOKEN_NAME, Command

EVENT = {"id": "1", "kind": "change", "user": TOKEN_NAME, "result": "ok",
         "description": "DELETE /v1/volumes/clone1?force=true&purge=false"}


@pytest.mark.parametrize("acknowledgments, events, expected_count", [
    ([True], [EVENT], 0),
    ([True], [EVENT | {"result": "unknown: running or interrupted"}], 0),
    ([False, True, False], [EVENT], 0),
    ([True], [], 1),
    ([True], [EVENT | {"result": "refused: the volume is attached"}], 1),
    ([True], [EVENT | {"user": "admin"}], 1),
    ([True], [EVENT | {"kind": "refusal"}], 1),
    ([True], [EVENT | {"description": "DELETE /v1/volumes/clone10"}], 1),
    ([True, True], [EVENT, EVENT], 1),
])
def test_each_acknowledged_change_needs_its_own_record(acknowledgments, events, expected_count):
    commands = [Command(["volume", "delete", "clone1"], 0, 1, is_acknowledged) for is_acknowledged in acknowledgments]
    assert len(check_audit_log(commands, events)) == expected_count


def test_one_plaintext_sector_is_found(tmp_path):
    (tmp_path / "log").write_bytes(BODY_POOL)
    assert find_plaintext_files(tmp_path) == []
    (tmp_path / "data").mkdir()
    (tmp_path / "data/strip").write_bytes(BODY_POOL + encode_sector(1, 0, 1) + BODY_POOL)
    assert find_plaintext_files(tmp_path) == [str(tmp_path / "data/strip")]
