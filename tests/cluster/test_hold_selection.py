"""What `--hold NAME` selects if the bucket lacks the hold of an array."""

from harness import CONTROLLERS, run_vdarray
from recovery import (
    copy_bucket, get_restore_error, list_objects, replace_nodes, run_restore, start_filled_cluster, verify_bucket,
)


def test_the_hold_of_an_unrelated_array_is_not_selected_implicitly(make_cluster):
    other, other_id, _ = start_filled_cluster(make_cluster)
    qualified_name = other.run_json("array", "hold", "nightly")["qualified_name"]
    other.kill_nodes(*CONTROLLERS)
    cluster, array_id, _ = start_filled_cluster(make_cluster)
    copy_bucket(other, replace_nodes(cluster))
    cluster.key_path.write_text(f"{other.key_path.read_text()}\n{cluster.key_path.read_text()}")
    assert f"lacks hold nightly of array {array_id}" in get_restore_error(cluster, "--hold", "nightly")
    assert "nightly@TIME" in cluster.get_cli_error("array", "verify", "--bucket-only", "--hold", "nightly")
    assert verify_bucket(cluster, "--hold", qualified_name)["array_id"] == other_id
    assert run_restore(cluster, "--hold", "nightly", "--array-id", other_id)["hold"] == qualified_name


def test_verification_reports_that_a_hold_without_roots_restores_nothing(cluster):
    hold_name = cluster.run_json("array", "hold", "nightly")["qualified_name"]
    array_id = cluster.get_status()["array_id"]
    cluster.stop()
    for path in list_objects(cluster, f"{array_id}/holds/"):
        path.unlink()
    cluster.start().wait_for_status(lambda status: "--hold nightly" in str(status["problems"]), "the loss is reported")
    assert "can restore no volume" in cluster.get_cli_error("array", "verify", "--bucket-only", "--hold", hold_name)


def test_verify_refuses_before_without_bucket_only():
    result = run_vdarray("array", "verify", "--before", "2020-01-01T00:00:00Z", check=False)
    assert result.returncode != 0 and "--before requires --bucket-only" in result.stderr
