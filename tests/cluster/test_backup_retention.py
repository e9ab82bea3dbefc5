"""Collection keeps the data of holds that the bucket has and the catalog lacks."""

import os
import shutil
import time

import pytest

from bucket_proxy import HANG, Request, run_bucket_proxy
from harness import CONTROLLERS, MIB, wait_until
from recovery import verify_bucket, verify_hold
from slot_file import list_local_strips
from test_bucket_faults import BUCKET, DENIAL, EXAMPLE_CONFIG, get_problems

DELETION_DELAY_SECONDS = 5  # Exceeds kHoldSearchTimeout.
DELETION_METRIC = "vdarray_store_deleted_segments_total"


def copy_bucket_under_hold(array, backup_directory):
    array.write_volume("ledger", os.urandom(4 * MIB))
    array.copied_hold_name = array.run_json("array", "hold", "nightly")["qualified_name"]
    shutil.rmtree(backup_directory, ignore_errors=True)
    backup_directory.mkdir()
    for name in ["strips", "holds", "tokens"]:
        for path in backup_directory.with_name("objects").glob(f"[0-9a-f]*+{name}+*[0-9a-f]"):
            shutil.copy(path, backup_directory)
    array.run_cli("array", "release", "nightly")


@pytest.fixture
def backup(make_cluster, tmp_path):
    """Yields an array, the proxy of its bucket, and the directory of a copy with the released hold "nightly"."""
    with run_bucket_proxy(EXAMPLE_CONFIG, tmp_path / "objects") as bucket_proxy:
        array = make_cluster().start(
            {"object_store.endpoint": bucket_proxy.endpoint, "object_store.bucket": BUCKET, "store.flush_age": "200ms"})
        array.create_volumes("ledger")
        copy_bucket_under_hold(array, tmp_path / "backup")
        yield array, bucket_proxy, tmp_path / "backup"


def collect_held_strips(array, backup_directory):
    held_strips = {path.name.replace("+", "-") for path in backup_directory.glob("*+strips+*")}
    with array.open_volume("ledger") as handle:
        handle.trim(handle.get_size(), 0)
    wait_until(lambda: held_strips.isdisjoint(list_local_strips(array)), "the local disks have dropped the strips")


def wait_until_hold_is_reported(array):
    array.wait_for_status(lambda status: "1 released hold" in get_problems(status), "the hold is reported")


def upload_held_roots(bucket_proxy, backup_directory):
    for path in backup_directory.glob("*+holds+*"):
        bucket_proxy.forward_request(Request("PUT", f"/{BUCKET}/{path.name.replace('+', '/')}", body=path.read_bytes()))


@pytest.mark.parametrize("response", [HANG, DENIAL], ids=["hang", "denial"])
def test_a_hold_that_returns_while_listings_fail_is_kept(backup, response):
    array, bucket_proxy, backup_directory = backup
    collect_held_strips(array, backup_directory)  # The owner has then listed the holds once.
    wait_until(lambda: array.sum_metric(DELETION_METRIC, CONTROLLERS) > 0, "a segment is deleted")
    copy_bucket_under_hold(array, backup_directory)
    bucket_proxy.set_fault(lambda request: request.parameters.get("prefix", "").endswith("/holds/") and response)
    upload_held_roots(bucket_proxy, backup_directory)
    collect_held_strips(array, backup_directory)
    time.sleep(DELETION_DELAY_SECONDS)
    bucket_proxy.set_fault(None)
    assert verify_bucket(array, "--hold", array.copied_hold_name)["is_whole"]
    wait_until_hold_is_reported(array)
    assert verify_bucket(array, "--hold", array.copied_hold_name)["is_whole"]


def wait_for_two_token_renewals(directory):
    for _ in range(2):
        tokens = {path: path.read_bytes() for path in directory.glob("*+tokens+[01]")}
        wait_until(lambda: all(path.read_bytes() != token for path, token in tokens.items()), "the tokens are renewed")


@pytest.mark.parametrize("has_current_tokens", [False, True])
def test_a_waiting_deletion_keeps_the_holds_of_a_copy_that_replaces_the_bucket(backup, has_current_tokens):
    array, bucket_proxy, backup_directory = backup
    bucket_directory = backup_directory.with_name("objects")

    def deny_deletion(request):
        return request.operation == "DELETE" and DENIAL

    def forward_to_copy(request):
        return None if has_current_tokens and "/tokens/" in request.target else backup_proxy.forward_request(request)

    bucket_proxy.set_fault(deny_deletion)
    collect_held_strips(array, backup_directory)
    with run_bucket_proxy(EXAMPLE_CONFIG, backup_directory) as backup_proxy:
        # The denial outlasts the requests in flight, whose check of the token preceded the change of route.
        bucket_proxy.set_fault(lambda request: deny_deletion(request) or forward_to_copy(request))
        wait_for_two_token_renewals(bucket_directory if has_current_tokens else backup_directory)
        bucket_proxy.set_fault(forward_to_copy)
        wait_until(lambda: array.sum_metric(DELETION_METRIC, CONTROLLERS) > 0, "the deletion has run")
        array.wait_for_status(lambda status: status["capacity"]["used_bytes"] < MIB, "the space is free")
        array.wait_until_healthy()
        assert verify_bucket(array, "--hold", array.copied_hold_name)["is_whole"]
        wait_until_hold_is_reported(array)
        array.stop()


def test_a_hold_waits_for_an_object_that_vanishes_after_its_download(backup):
    array, bucket_proxy, _ = backup

    def delete_after_download(request):
        if "/strips/0" not in request.target:
            return None
        if request.operation != "GET" or "range" in request.headers:
            return request.operation == "PUT" and DENIAL
        response = bucket_proxy.forward_request(request)
        bucket_proxy.forward_request(Request("DELETE", request.target))
        return response

    bucket_proxy.set_fault(delete_after_download)
    assert "still pending" in array.get_cli_error("array", "hold", "second", "--timeout", "3s")
    bucket_proxy.set_fault(None)
    wait_until(lambda: array.run_json("array", "holds")[0]["state"] == "active", "the hold is active")
    assert verify_hold(array, "second")["is_whole"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="see journal/holds-unknown-to-the-owner.md")
def test_a_released_hold_that_a_rollback_brings_back_keeps_no_space(backup):
    array, bucket_proxy, backup_directory = backup
    upload_held_roots(bucket_proxy, backup_directory)
    collect_held_strips(array, backup_directory)
    wait_until(lambda: array.sum_metric(DELETION_METRIC, CONTROLLERS) > 0, "the deletion has run")
    bucket_directory = backup_directory.with_name("objects")
    if any((bucket_directory / path.name).exists() for path in backup_directory.glob("*+strips+*")):
        pytest.fail("the bucket keeps strips of the released hold")


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="see journal/route-change-to-another-bucket.md")
def test_a_deletion_that_is_rerouted_after_its_token_check_keeps_the_holds_of_the_copy(backup):
    array, bucket_proxy, backup_directory = backup
    paths = list(backup_directory.glob("*+strips+*"))
    with run_bucket_proxy(EXAMPLE_CONFIG, backup_directory) as backup_proxy:
        # A manifest that stayed in the array's bucket would prevent the deletion of its strips.
        bucket_proxy.set_fault(lambda request: request.operation == "DELETE" and "/points/" not in request.target
                               and backup_proxy.forward_request(request))
        collect_held_strips(array, backup_directory)
        wait_until(lambda: array.sum_metric(DELETION_METRIC, CONTROLLERS) > 0, "the deletion has run")
        bucket_proxy.set_fault(None)
    if not all(path.exists() for path in paths):
        pytest.fail("the copy has lost strips of its hold")
