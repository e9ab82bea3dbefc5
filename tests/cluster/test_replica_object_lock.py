"""The replica in a MinIO bucket with versioning and Object Lock."""

import os

import botocore.exceptions
import pytest

from harness import MIB, wait_until
from recovery import get_restore_error, run_restore, verify_volumes
from replica import REPLICA_SETTINGS, destroy_region, wait_until_replicated
from test_real_s3 import minio  # noqa: F401


def start_cluster(make_cluster, server, bucket, tmp_path, retention):
    """Returns an array whose replica is a new bucket, which locks every version for a day."""
    server.s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    server.s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration={
        "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}})
    lines = [f"{name.lower()} = {value}" for name, value in server.create_temporary_credentials().items()]
    (tmp_path / "credentials").write_text("\n".join(["[default]", *lines]))
    cluster = make_cluster().start(REPLICA_SETTINGS | {
        "replica.endpoint": server.endpoint, "replica.bucket": bucket, "replica.ca_file": server.ca_file,
        "replica.credentials_file": tmp_path / "credentials", "replica.retention": retention})
    cluster.create_volumes("ledger")
    contents = {"ledger": os.urandom(4 * MIB)}
    cluster.write_volume("ledger", contents["ledger"])
    return cluster, contents


def list_versions(server, bucket, kind):
    pages = server.s3.get_paginator("list_object_versions").paginate(Bucket=bucket)
    return [entry for page in pages for entry in page.get(kind, [])]


def test_a_purge_with_the_admin_token_leaves_the_replica_restorable(minio, make_cluster, tmp_path):  # noqa: F811
    cluster, contents = start_cluster(make_cluster, minio, "retained", tmp_path, "1h")
    instant = wait_until_replicated(cluster)["restore_point"]
    cluster.write_volume("ledger", os.urandom(4 * MIB))
    cluster.run_cli("volume", "delete", "ledger", "--force", "--purge")
    wait_until_replicated(cluster)
    cluster.stop()
    wait_until_replicated(cluster.start())
    keys = [version["Key"] for version in list_versions(minio, "retained", "Versions")]
    assert len(keys) == len(set(keys)) and not list_versions(minio, "retained", "DeleteMarkers")

    assert run_restore(destroy_region(cluster), "--before", instant)["instant"] == instant
    verify_volumes(cluster.start(), contents)


def test_expired_restore_points_return_with_their_locked_versions(minio, make_cluster, tmp_path):  # noqa: F811
    cluster, contents = start_cluster(make_cluster, minio, "expired", tmp_path, "1s")
    instant = wait_until_replicated(cluster)["restore_point"]
    old_keys = set(minio.list_keys("expired"))
    cluster.run_cli("volume", "delete", "ledger", "--force", "--purge")
    wait_until(lambda: old_keys.isdisjoint(minio.list_keys("expired")), "retention has deleted the objects")
    assert not wait_until_replicated(cluster)["is_failing"]
    assert "oldest restore point" in get_restore_error(destroy_region(cluster), "--before", instant)

    version = next(entry for entry in list_versions(minio, "expired", "Versions") if entry["Key"] in old_keys)
    with pytest.raises(botocore.exceptions.ClientError, match="WORM"):
        minio.s3.delete_object(Bucket="expired", Key=version["Key"], VersionId=version["VersionId"])
    for marker in list_versions(minio, "expired", "DeleteMarkers"):
        minio.s3.delete_object(Bucket="expired", Key=marker["Key"], VersionId=marker["VersionId"])
    assert run_restore(cluster, "--before", instant)["instant"] == instant
    verify_volumes(cluster.start(), contents)
