"""Evaluates the alert rules with promtool. Each test has a healthy array beside the one with the fault."""

import pytest
import yaml
from harness import REPOSITORY, run_command

RULES_PATH = REPOSITORY / "packaging/prometheus-alerts.yml"
RULES = yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]
FAULTY_JOB, HEALTHY_JOB = "vdarray-a", "vdarray-b"
RISING = "0+60"  # A counter. There is one sample per minute.
NODE = 'node="drive-00"'

# The series of each controller, without "vdarray_", and their labels.
HEALTHY_VALUES = {
    ("array_serving", ""): 1,
    ("array_health", 'health="stalled"'): 0,
    ("array_health", 'health="degraded"'): 0,
    ("array_tolerable_drive_failures", ""): 2,
    ("array_spares", ""): 2,
    ("array_available_spares", ""): 1,
    ("array_object_store_lag_seconds", ""): 90,
    ("array_restore_point_stale", ""): 0,
    ("array_replica_lag_seconds", ""): 90,
    ("array_replica_stale", ""): 0,
    ("array_replica_failing", ""): 0,
    ("array_object_store_unavailable", ""): 0,
    ("array_seconds_until_stall", ""): 12,
    ("array_node_object_store_failing", NODE): 0,
    ("array_node_up", NODE): 1,
    ("array_drive_log_used_bytes", NODE): 10,
    ("array_drive_log_capacity_bytes", NODE): 100,
    ("array_drive_refill_remaining_bytes", NODE): 0,
    ("array_capacity_low", ""): 0,
    ("object_store_requests_total", 'method="PUT"'): RISING,
    ("object_store_errors_total", 'method="PUT"'): "0+1",
    ("object_store_expiration_rule", 'directory="strips"'): 0,
    ("client_oldest_waiting_seconds", ""): 2,
    ("volume_latency_seconds_bucket", 'volume="ledger",le="0.064"'): RISING,
    ("volume_latency_seconds_bucket", 'volume="ledger",le="0.512"'): RISING,
    ("volume_latency_seconds_bucket", 'volume="ledger",le="+Inf"'): RISING,
    ("admin_denied_requests_total", ""): "0+1",
}
# The values that raise each alert, and no other.
FAULTY_VALUES = {
    "VdarrayStalled": {("array_health", 'health="stalled"'): 1},
    "VdarrayDegraded": {("array_health", 'health="degraded"'): 1},
    "VdarrayNoControllerServing": {("array_serving", ""): 0},
    "VdarrayDriveBudgetExhausted": {("array_tolerable_drive_failures", ""): 0},
    "VdarrayNoSpareLeft": {("array_available_spares", ""): 0},
    "VdarrayObjectStoreUnavailable": {("array_object_store_unavailable", ""): 1,
                                      ("array_node_object_store_failing", NODE): 1},
    "VdarrayObjectStoreLagging": {("array_restore_point_stale", ""): 1},
    "VdarrayReplicaLagging": {("array_replica_stale", ""): 1},
    "VdarrayReplicaFailing": {("array_replica_failing", ""): 1},
    "VdarrayNodeObjectStoreFailing": {("array_node_object_store_failing", NODE): 1},
    "VdarrayObjectStoreErrors": {("object_store_errors_total", 'method="PUT"'): "0+6"},
    "VdarrayBucketExpiresObjects": {("object_store_expiration_rule", 'directory="strips"'): 1},
    "VdarrayLogFilling": {("array_drive_log_used_bytes", NODE): 90},
    "VdarrayStripUnrecoverable": {("strip_unrecoverable_total", ""): RISING},
    "VdarrayBucketLostObjects": {("array_absent_objects", ""): 3},
    "VdarrayWrongBucket": {("array_wrong_bucket_nodes", ""): 1},
    "VdarrayVolumeUnreadable": {("volume_unreadable", 'volume="ledger"'): 1},
    "VdarrayVolumeLacksRedundancy": {("volume_degraded", 'volume="ledger"'): 1},
    "VdarrayDataUnreadable": {("store_read_errors_total", ""): RISING},
    "VdarrayLocalDiskWriteErrors": {("strip_local_write_errors_total", ""): RISING},
    "VdarrayNodeDown": {("array_node_up", NODE): 0},
    "VdarrayRefillNotProgressing": {("array_drive_refill_remaining_bytes", NODE): 5},
    "VdarrayCapacityLow": {("array_capacity_low", ""): 1},
    "VdarrayRequestsWaiting": {("client_oldest_waiting_seconds", ""): 11},
    "VdarrayVolumeSlow": {("volume_latency_seconds_bucket", 'volume="ledger",le="0.064"'): "0+58"},
    "VdarrayAdminRequestsDenied": {("admin_denied_requests_total", ""): RISING},
}


def make_series(job, instance, changed_values):
    """changed_values is None for a node that does not respond."""
    target = f'job="{job}",instance="{instance}"'
    values = {} if changed_values is None else HEALTHY_VALUES | changed_values
    series = {f"vdarray_{name}{{{target},{labels}}}": value for (name, labels), value in values.items()}
    series[f"up{{{target}}}"] = int(bool(values))
    return [{"series": name, "values": f"{value}x20" if isinstance(value, str) else f"{value}+0x20"}
            for name, value in series.items()]


def run_rule_test(tmp_path, values_by_controller, expectations):
    """Both arrays use the same instance names, as they would behind separate proxies."""
    series = []
    for index, values in enumerate(values_by_controller):
        series += make_series(FAULTY_JOB, f"controller-{index}", values)
        series += make_series(HEALTHY_JOB, f"controller-{index}", {})
    document = {"rule_files": [str(RULES_PATH)], "tests": [{"interval": "1m", "input_series": series} | expectations]}
    (tmp_path / "test.yml").write_text(yaml.safe_dump(document))
    run_command("promtool", "test", "rules", tmp_path / "test.yml")


def expect_firing_alerts(tmp_path, values_by_controller, expected_alerts):
    samples = [{"labels": f'{{alertname="{alert}",job="{FAULTY_JOB}"}}', "value": 1} for alert in expected_alerts]
    query = {"expr": 'max by (alertname, job) (ALERTS{alertstate="firing"})', "eval_time": "20m"}
    run_rule_test(tmp_path, values_by_controller, {"promql_expr_test": [query | {"exp_samples": samples}]})


@pytest.mark.parametrize("alert", [rule["alert"] for rule in RULES])
def test_fault_raises_one_alert_for_one_array(tmp_path, alert):
    expect_firing_alerts(tmp_path, [FAULTY_VALUES[alert]] * 2, [alert])


def test_array_without_spares_raises_nothing(tmp_path):
    expect_firing_alerts(tmp_path, [{("array_spares", ""): 0, ("array_available_spares", ""): 0}] * 2, [])


def test_healthy_array_does_not_hide_one_that_is_down(tmp_path):
    expect_firing_alerts(tmp_path, [None, None], ["VdarrayNoControllerServing"])


def test_stale_gauges_of_a_standby_controller_raise_nothing(tmp_path):
    stale_values = {key: value for values in FAULTY_VALUES.values() for key, value in values.items()
                    if key[0].startswith(("array_", "volume_")) and "latency" not in key[0]}
    expect_firing_alerts(tmp_path, [{}, stale_values], [])


@pytest.mark.parametrize("alert, labels, expected_summary", [
    ("VdarrayObjectStoreUnavailable", {}, "The object store is unavailable. Writes stall in 12s."),
    ("VdarrayObjectStoreLagging", {}, "A restore would lack the last 1m 30s. Run `vdarray status`."),
    ("VdarrayNodeObjectStoreFailing", {"node": "drive-00"},
     "Object store requests of drive-00 keep failing. Run `vdarray status`."),
    ("VdarrayVolumeUnreadable", {"volume": "ledger"}, "Volume ledger has unreadable data. Run `vdarray status`."),
    ("VdarrayVolumeLacksRedundancy", {"volume": "ledger"},
     "Volume ledger lacks a copy of some data. Run `vdarray status`."),
])
def test_summary_has_the_details(tmp_path, alert, labels, expected_summary):
    expected = {"exp_labels": {"job": FAULTY_JOB, "severity": "page"} | labels,
                "exp_annotations": {"summary": expected_summary}}
    run_rule_test(tmp_path, [FAULTY_VALUES[alert]] * 2,
                  {"alert_rule_test": [{"alertname": alert, "eval_time": "20m", "exp_alerts": [expected]}]})
