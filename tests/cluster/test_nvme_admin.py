"""NVMe admin commands give the results that the specification requires."""

import os
import struct

import pytest

from harness import MIB, wait_until
from nvme_host import GET_FEATURES, GET_LOG_PAGE, IDENTIFY, QUEUE_COUNT, SET_FEATURES, create_association

SUCCESS, INVALID_FIELD, SEQUENCE_ERROR, NOT_SAVEABLE = 0, 0x002, 0x00C, 0x10D
ARBITRATION, POWER_MANAGEMENT, TEMPERATURE_THRESHOLD, ERROR_RECOVERY, WRITE_ATOMICITY = 0x01, 0x02, 0x04, 0x05, 0x0A
HEALTH_LOG, FIRMWARE_LOG, ANA_LOG = 0x02, 0x03, 0x0C
HOST_BEHAVIOR = 0x16


@pytest.fixture
def association(shared_cluster):
    with create_association(shared_cluster, 0) as created:
        yield created


def read_log_page(association, page, offset=0):
    return association.execute_admin_command(GET_LOG_PAGE, (127 << 16 | page, 0, offset), transfer_size=512)


@pytest.mark.parametrize(
    "feature, value",
    [(ARBITRATION, 3), (POWER_MANAGEMENT, 0), (TEMPERATURE_THRESHOLD, 330), (ERROR_RECOVERY, 70), (WRITE_ATOMICITY, 1)],
)
def test_mandatory_feature_returns_what_was_set(association, feature, value):
    assert association.execute_admin_command(SET_FEATURES, (feature, value, 0))[0] == SUCCESS
    assert association.execute_admin_command(GET_FEATURES, (feature, 0, 0))[:2] == (SUCCESS, value)


@pytest.mark.parametrize(
    "feature, value, expected_status",
    [
        (QUEUE_COUNT, 0xFFFF, INVALID_FIELD),
        (QUEUE_COUNT, 0xFFFF << 16, INVALID_FIELD),
        (QUEUE_COUNT, 0, SEQUENCE_ERROR),
        (POWER_MANAGEMENT, 1, INVALID_FIELD),
        (TEMPERATURE_THRESHOLD, 1 << 16, INVALID_FIELD),
        (ERROR_RECOVERY, 1 << 16, INVALID_FIELD),
        (1 << 31 | ARBITRATION, 0, NOT_SAVEABLE),
    ],
)
def test_invalid_setting_is_refused(association, feature, value, expected_status):
    assert association.execute_admin_command(SET_FEATURES, (feature, value, 0))[0] == expected_status


def test_no_host_behavior_is_enabled(association):
    reply = association.execute_admin_command(GET_FEATURES, (HOST_BEHAVIOR, 0, 0), transfer_size=512)
    assert reply == (SUCCESS, 0, bytes(512))


def test_log_page_offset_must_be_aligned_and_within_the_page(association):
    assert read_log_page(association, FIRMWARE_LOG, 4)[2] == read_log_page(association, FIRMWARE_LOG)[2][4:] + bytes(4)
    assert read_log_page(association, ANA_LOG, 32768)[0] == SUCCESS
    for page, offset in [(FIRMWARE_LOG, 516), (FIRMWARE_LOG, 2), (ANA_LOG, MIB)]:
        assert read_log_page(association, page, offset)[0] == INVALID_FIELD


def test_temperature_is_plausible_and_agrees_with_its_thresholds(association):
    warnings, kelvins = struct.unpack_from("<BH", read_log_page(association, HEALTH_LOG)[2])
    controller_page = association.execute_admin_command(IDENTIFY, (1, 0, 0), transfer_size=4096)[2]
    warning_kelvins, critical_kelvins = struct.unpack_from("<HH", controller_page, 266)
    assert warnings == 0 and 273 < kelvins < warning_kelvins < critical_kelvins
    association.execute_admin_command(SET_FEATURES, (TEMPERATURE_THRESHOLD, kelvins, 0))
    assert read_log_page(association, HEALTH_LOG)[2][0] == 0x02


def test_namespace_utilization_follows_writes_and_discards(make_cluster):
    cluster = make_cluster().start({"store.flush_age": "200ms"})
    volume_id = cluster.create_volumes("data")[0]["id"]
    with create_association(cluster, 0) as first, create_association(cluster, 1) as second:

        def get_used_sizes():
            pages = [path.execute_admin_command(IDENTIFY, (0, 0, 0), volume_id, 4096)[2] for path in (first, second)]
            return {struct.unpack_from("<Q", page, 16)[0] * 512 for page in pages}

        assert get_used_sizes() == {0}
        cluster.write_volume("data", os.urandom(8 * MIB))
        wait_until(lambda: get_used_sizes() == {8 * MIB}, "both paths report the written size")
        with cluster.open_volume("data") as handle:
            handle.trim(6 * MIB, 0)
        wait_until(lambda: get_used_sizes() == {2 * MIB}, "both paths report the discard")
