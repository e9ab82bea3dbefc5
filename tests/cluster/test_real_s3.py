"""Runs the array against MinIO over HTTPS, with temporary credentials and server-side encryption.

MinIO is taken from PATH, or installed from conda-forge into build/minio if micromamba is available.
"""

import base64
import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import boto3
import botocore.config
import botocore.exceptions
import pytest
from checked_load import run_checked_load
from harness import (
    DRIVES, MIB, REPOSITORY, create_scratch_directory, reserve_port_block, run_command, run_vdarray, wait_until,
)
from recovery import replace_nodes, run_rclone_copy, run_restore, set_config_values
from slot_file import list_local_strips

ROOT_USER, ROOT_PASSWORD = "test-user", "test-password"
KMS_KEY_ID = "test-key"
PAGE_SIZE = 1000


def find_or_install_minio():
    result = run_command(REPOSITORY / "scripts/install_conda_program.sh", "minio", "minio-server", timeout=600)
    return result.stdout.strip() or pytest.skip(result.stderr)


class MinioServer:
    def __init__(self, program, scheme):
        self.directory = create_scratch_directory()
        self.port, self._port_reservation = reserve_port_block()
        self.endpoint = f"{scheme}://127.0.0.1:{self.port}"
        self.ca_file = self.directory / "public.crt"
        run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", 2, "-subj", "/CN=test",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", self.directory / "private.key",
                    "-out", self.ca_file)
        environment = {
            "HOME": self.directory,
            "PATH": os.environ["PATH"],
            "MINIO_ROOT_USER": ROOT_USER,
            "MINIO_ROOT_PASSWORD": ROOT_PASSWORD,
            "MINIO_KMS_SECRET_KEY": f"{KMS_KEY_ID}:{base64.b64encode(os.urandom(32)).decode()}",
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_CI_CD": "on",  # Otherwise it preallocates gigabytes of memory.
        }
        certificate_directory = self.directory if scheme == "https" else self.directory / "no-certificates"
        self._process = subprocess.Popen(
            [program, "server", "--quiet", "--address", f"127.0.0.1:{self.port}", "--certs-dir", certificate_directory,
             self.directory / "data"], env=environment)
        self.s3 = self.make_client("s3")

    def make_client(self, service):
        config = botocore.config.Config(proxies={}, defaults_mode="legacy", s3={"addressing_style": "path"})
        return boto3.client(service, "us-east-1", endpoint_url=self.endpoint, verify=str(self.ca_file), config=config,
                            aws_access_key_id=ROOT_USER, aws_secret_access_key=ROOT_PASSWORD)

    def is_ready(self):
        assert self._process.poll() is None, f"minio exited with {self._process.returncode}"
        try:
            socket.create_connection(("127.0.0.1", self.port)).close()
            return self.s3.list_buckets()
        except (ConnectionRefusedError, botocore.exceptions.ClientError):
            return False

    def create_temporary_credentials(self):
        """Returns the credentials by the names of the AWS environment variables."""
        role = self.make_client("sts").assume_role(RoleArn="arn:minio:iam:::role/test", RoleSessionName="test")
        return {"AWS_ACCESS_KEY_ID": role["Credentials"]["AccessKeyId"],
                "AWS_SECRET_ACCESS_KEY": role["Credentials"]["SecretAccessKey"],
                "AWS_SESSION_TOKEN": role["Credentials"]["SessionToken"]}

    def create_bucket(self, bucket):
        """Returns the settings of an array that uses the new bucket."""
        self.s3.create_bucket(Bucket=bucket)
        return self.get_settings(bucket)

    def get_settings(self, bucket):
        return {"object_store.endpoint": self.endpoint, "object_store.bucket": bucket,
                "object_store.ca_file": self.ca_file, "store.flush_age": "200ms"}

    def list_keys(self, bucket, prefix=""):
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def list_strip_keys(self, bucket):
        return [key for key in self.list_keys(bucket) if "/strips/" in key]

    def destroy(self):
        self._process.kill()
        self._process.wait()
        shutil.rmtree(self.directory)
        self._port_reservation.close()


@pytest.fixture(scope="module")
def minio(request):
    server = MinioServer(find_or_install_minio(), getattr(request, "param", "https"))
    try:
        wait_until(server.is_ready, "minio accepts requests")
        yield server
    finally:
        server.destroy()


@pytest.fixture
def environment_credentials(minio, monkeypatch):
    for name, value in minio.create_temporary_credentials().items():
        monkeypatch.setenv(name, value)


def write_and_flush_volume(cluster):
    data = os.urandom(24 * MIB)
    cluster.create_volumes("volume")
    cluster.write_volume("volume", data)
    cluster.wait_until_flushed()
    return data


def test_data_is_read_from_the_bucket_after_every_local_disk_is_lost(minio, make_cluster, tmp_path):
    credentials_file = tmp_path / "credentials"
    lines = [f"{name.lower()} = {value}" for name, value in minio.create_temporary_credentials().items()]
    credentials_file.write_text("\n".join(["[default]", *lines]))
    cluster = make_cluster().start(minio.create_bucket("local-loss") | {
        "object_store.credentials_file": credentials_file,
        "object_store.server_side_encryption": "aws:kms",
        "object_store.kms_key_id": KMS_KEY_ID,
    })
    data = write_and_flush_volume(cluster)
    strip = minio.s3.head_object(Bucket="local-loss", Key=minio.list_strip_keys("local-loss")[0])
    assert strip["ServerSideEncryption"] == "aws:kms"

    cluster.stop()
    for name in DRIVES:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start()
    assert cluster.read_volume("volume", len(data), controller=1) == data


@pytest.mark.parametrize("minio", ["https", "http"], indirect=True)
def test_refill_follows_a_listing_of_several_pages(minio, make_cluster, environment_credentials):
    cluster = make_cluster().start(minio.create_bucket("refill") | {"object_store.server_side_encryption": "AES256"})
    data = write_and_flush_volume(cluster)
    strip_key = minio.list_strip_keys("refill")[0]
    assert minio.s3.head_object(Bucket="refill", Key=strip_key)["ServerSideEncryption"] == "AES256"

    # An audit lists the keys after that of segment 0 in shard 0. These sort between it and the strips of the drive,
    # which therefore start on the third page.
    array_id, _, drive_index = strip_key.split("/")[:3]
    start_key = f"{array_id}/strips/{drive_index}/0000/{0:016x}-{0:016x}"
    filler_keys = [f"{start_key}-{index:04}" for index in range(2 * PAGE_SIZE)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda key: minio.s3.put_object(Bucket="refill", Key=key), filler_keys))

    drive = DRIVES[int(drive_index, 16)]
    cluster.kill_nodes(drive)
    cluster.start_node(drive, wipe=True)
    name = strip_key.replace("/", "-")
    wait_until(lambda: name in list_local_strips(cluster, [drive]), f"{drive} is refilled")
    strip = list_local_strips(cluster, [drive])[name]
    assert strip.read_bytes() == minio.s3.get_object(Bucket="refill", Key=strip_key)["Body"].read()
    # The refill does not wait for the listing, and `healthy` does.
    cluster.wait_until_healthy()
    metrics = cluster.get_metrics(drive)
    listing_count = metrics["vdarray_strip_listings_total"]
    assert listing_count >= 1
    assert metrics['vdarray_object_store_requests_total{method="LIST"}'] >= 3 * listing_count
    assert cluster.read_volume("volume", len(data)) == data


@pytest.mark.parametrize("minio", ["https", "http"], indirect=True)
def test_deleting_a_volume_deletes_its_objects(minio, make_cluster, environment_credentials):
    cluster = make_cluster().start(minio.create_bucket("deletion"))
    write_and_flush_volume(cluster)
    strip_keys = set(minio.list_strip_keys("deletion"))
    cluster.run_cli("volume", "delete", "volume", "--purge")
    wait_until(lambda: not strip_keys & set(minio.list_strip_keys("deletion")), "the strips are deleted", interval=0.5)
    # A refused DeleteObjects request would be followed by single deletions.
    assert not any(cluster.get_metrics(name)['vdarray_object_store_errors_total{method="DELETE"}'] for name in DRIVES)


def test_restore_rebuilds_the_array_from_the_bucket(minio, make_cluster, environment_credentials):
    cluster = make_cluster().start(minio.create_bucket("restore"))
    data = write_and_flush_volume(cluster)
    array_id, _, _, shard = minio.list_strip_keys("restore")[0].split("/")[:4]

    def get_newest_root_key():
        return max(minio.list_keys("restore", f"{array_id}/roots/{shard}/"), default=None)

    # Roots are copied asynchronously. The next copy may have started before the flush, but the one after it has not.
    for _ in range(2):
        previous_key = get_newest_root_key()
        cluster.write_volume("volume", os.urandom(4096), offset=len(data))
        wait_until(lambda: get_newest_root_key() != previous_key, "a newer root is in the bucket")
    cluster.stop()
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    run_vdarray("array", "restore", "--replace-source", "--config", cluster.config_path)
    assert cluster.start().read_volume("volume", len(data)) == data


def test_restore_reads_a_held_copy_in_another_bucket(minio, make_cluster, environment_credentials):
    cluster = make_cluster().start(minio.create_bucket("original"))
    data = write_and_flush_volume(cluster)
    for bucket in ["copy", "successor"]:
        minio.create_bucket(bucket)
    cluster.run_cli("array", "hold", "backup")
    with run_checked_load(cluster):
        run_rclone_copy(cluster.get_bucket_settings(), {"endpoint": minio.endpoint, "bucket": "copy"},
                        (ROOT_USER, ROOT_PASSWORD), "--ca-cert", minio.ca_file)
    cluster.stop()
    set_config_values(cluster, "object_store", {"bucket": "successor"})
    set_config_values(cluster, "restore_source", {"bucket": "copy"})
    run_restore(replace_nodes(cluster), "--hold", "backup")
    assert cluster.start().read_volume("volume", len(data)) == data
    assert not cluster.wait_until_healthy()["restore"]["is_source_needed"]


@pytest.mark.parametrize(("setting", "variable", "expected_texts"), [
    ({"object_store.bucket": "absent"}, None, ['cannot use bucket "absent"', "NoSuchBucket"]),
    ({"object_store.ca_file": ""}, None, ["ca_file", "certificate"]),
    ({}, "AWS_SECRET_ACCESS_KEY", ["rejected the credentials", "SignatureDoesNotMatch"]),
    ({}, "AWS_SESSION_TOKEN", ["rejected the credentials"]),
])
def test_wrong_setting_is_reported_at_start_up(minio, make_cluster, environment_credentials, monkeypatch, setting,
                                               variable, expected_texts):
    settings = minio.create_bucket(f"start-up-{os.urandom(4).hex()}") | setting
    if variable:
        monkeypatch.setenv(variable, "wrong-value")
    cluster = make_cluster()
    assignments = [f"--set={key}={value}" for key, value in settings.items()]
    message = cluster.get_cli_error("cluster", "up", "--base-port", cluster.base_port, *assignments)
    cluster.allow_exit(*cluster.get_nodes())
    for text in expected_texts:
        assert text in message
    assert os.environ["AWS_SECRET_ACCESS_KEY"] not in message


def test_bucket_with_object_lock_accepts_the_checksums(minio, make_cluster, environment_credentials):
    minio.s3.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
    retention = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}}
    minio.s3.put_object_lock_configuration(Bucket="locked", ObjectLockConfiguration=retention)
    write_and_flush_volume(make_cluster().start(minio.get_settings("locked")))
    strip = minio.s3.head_object(Bucket="locked", Key=minio.list_strip_keys("locked")[0], ChecksumMode="ENABLED")
    assert strip["ObjectLockMode"] == "GOVERNANCE" and strip["ChecksumCRC32C"]
