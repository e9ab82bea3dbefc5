"""`status` is healthy while a lifecycle rule expires all strips, and the rule's paging alert outlasts the rule.

Trigger: the bucket has an expiration rule for the prefix ARRAY/strips/ or, with --size-filter, for
ObjectSizeGreaterThan=131072. PUT responses carry x-amz-expiration for strips, and not for the empty probes. Later the
operator removes the rule, on an idle array.
Expected: (a) `array create` refuses the bucket, or `status` names the rule once a node has seen the header; (b) within
40 s of the removal, vdarray_object_store_expiration_rule, and so VdarrayBucketExpiresObjects, is 0 on every node.
--control uses a rule that matches only the probes.
"""
# variants: --size-filter
import sys
import threading

import admin_support
import field

NODES = ["controller-0", "controller-1", *field.DRIVES]
IS_CONTROL = "--control" in sys.argv
HAS_SIZE_FILTER = "--size-filter" in sys.argv
expiring_paths = []
rule_enabled = threading.Event()


def forward_with_expiration(handler, request_body):
    status_code, headers, body = admin_support.forward_request(handler, request_body)
    is_match = ("/probes/" if IS_CONTROL else "/strips/") in handler.path
    if HAS_SIZE_FILTER:
        is_match = len(request_body) > 131072
    if rule_enabled.is_set() and handler.command == "PUT" and is_match:
        headers["x-amz-expiration"] = 'expiry-date="Sun, 10 Jan 2038 00:00:00 GMT", rule-id="cleanup"'
        expiring_paths.append(handler.path)
    return status_code, headers, body


def count_firing_series():
    return field.sum_metric("object_store_expiration_rule", NODES)


def detect_fault():
    if HAS_SIZE_FILTER:
        rule_enabled.set()
    endpoint_setting = admin_support.start_bucket_proxy(lambda handler: None, forward_with_expiration)
    result = field.start_array(endpoint_setting, check=False)
    if result.returncode != 0:
        assert "lifecycle" in result.stderr or "expir" in result.stderr, result.stderr
        return False
    rule_enabled.set()
    field.run_cli("volume", "create", *field.VOLUMES, "--size", "1G")
    field.fill_volumes()
    field.wait_until_flushed()
    description = field.describe_status()
    assert expiring_paths, "no PUT matched the rule"
    print(f"  with the rule: {len(expiring_paths)} objects expire, {count_firing_series()} series are 1, {description}")
    rule_enabled.clear()
    has_alert_cleared = admin_support.wait_until(lambda: count_firing_series() == 0, 40, interval=1)
    print(f"  without the rule: {count_firing_series()} series are 1, {field.describe_status()}")
    return "lifecycle" not in description or not has_alert_cleared


field.run_main(detect_fault)
