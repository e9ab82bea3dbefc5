"""Steps that the tests of restore and holds share."""

import json
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd

from harness import DRIVES, KIB, OBJECT_STORE, run_command, run_vdarray, wait_until

SETTINGS = {"store.flush_age": "200ms"}
VOLUMES = [f"volume-{shard}" for shard in range(8)]  # One in each shard.
DATA_SIZE = 512 * KIB


def write_volumes(cluster, waits_for_flush=True):
    """Replaces the data of every volume, and returns it by volume."""
    contents = {volume: os.urandom(DATA_SIZE) for volume in VOLUMES}
    for volume, data in contents.items():
        cluster.write_volume(volume, data)
    if waits_for_flush:
        cluster.wait_until_flushed()
    return contents


def verify_volumes(cluster, contents):
    for volume, data in contents.items():
        assert cluster.read_volume(volume, len(data)) == data, volume


def list_unreadable_volumes(cluster, contents):
    """Returns the volumes whose reads fail. Every other one must have its content."""

    def is_unreadable(volume):
        try:
            verify_volumes(cluster, {volume: contents[volume]})
        except nbd.Error as error:
            assert error.errno == "EIO"
            return True
        return False

    with ThreadPoolExecutor() as executor:
        return [volume for volume, result in zip(contents, executor.map(is_unreadable, contents)) if result]


def list_objects(cluster, prefix=""):
    """Returns the files in which the object store stand-in keeps the objects under prefix."""
    return sorted(Path(cluster.get_node(OBJECT_STORE)["data_directory"]).glob(prefix.replace("/", "+") + "*"))


def wait_until_restorable(cluster):
    """Waits until the newest manifest and root copies are a few seconds old, and so have the last flush."""
    array_id = cluster.wait_until_flushed()["array_id"]
    listings = []

    def are_roots_stable():
        listings.append([list_objects(cluster, f"{array_id}/{name}/") for name in ["roots", "points"]])
        return listings[-9:] == 9 * listings[-1:]

    wait_until(are_roots_stable, "the bucket gets no newer root", interval=0.5)


def start_filled_cluster(make_cluster, settings=None):
    """Returns a running array, its id, and the content of its volumes."""
    cluster = make_cluster().start(SETTINGS | (settings or {}))
    cluster.create_volumes(*VOLUMES)
    return cluster, cluster.get_status()["array_id"], write_volumes(cluster)


def set_config_values(cluster, table, values):
    """Replaces string values in one table of the configuration file."""
    text = cluster.config_path.read_text()
    for key, value in values.items():
        text = f'{table}.{key} = "{value}"\n' + re.sub(rf"(?m)^{table}\.{key} = .*\n", "", text)
    cluster.config_path.write_text(text)


def replace_nodes(cluster, **options):
    """Loses every controller and drive, and starts blank drives on the same bucket."""
    cluster.stop()
    cluster.start_node(OBJECT_STORE)
    for name in DRIVES:
        cluster.start_node(name, wipe=True, **options)
    return cluster


def start_blank_cluster(make_cluster, source, tables, **options):
    """Starts blank drives and an empty stand-in, with the key of source. tables maps TOML tables to values."""
    cluster = make_cluster().start(SETTINGS)
    cluster.stop()
    shutil.rmtree(cluster.directory / OBJECT_STORE)
    shutil.copy(source.key_path, cluster.key_path)
    for table, values in tables.items():
        set_config_values(cluster, table, values)
    return replace_nodes(cluster, **options)


def get_endpoint_setting(cluster):
    return {"endpoint": cluster.get_bucket_settings()["endpoint"]}


def run_rclone_copy(source, destination, credentials, *flags):
    """source and destination have an endpoint and a bucket. credentials are an access key id and its secret."""
    paths = [f":s3,provider=Other,endpoint='{entry['endpoint']}':{entry['bucket']}" for entry in (source, destination)]
    environment = {"PATH": os.environ["PATH"], "RCLONE_CONFIG": "", "RCLONE_S3_ACCESS_KEY_ID": credentials[0],
                   "RCLONE_S3_SECRET_ACCESS_KEY": credentials[1]}
    # It reports an error for each object that the array deletes during the copy.
    print(run_command("rclone", "copy", "--quiet", "--retries=1", "--transfers=16", "--s3-no-check-bucket", *flags,
                      *paths, env=environment, check=False).stderr)


def copy_bucket(source, destination):
    # The stand-in implements neither HEAD nor listings with a delimiter.
    flags = ["--fast-list", "--use-server-modtime", "--s3-no-head", "--s3-no-head-object", "--s3-list-version=2"]
    run_rclone_copy(source.get_bucket_settings(), destination.get_bucket_settings(), ("copy", "test-secret"), *flags)


def run_restore_command(cluster, *arguments, **options):
    """Passes --replace-source unless arguments has --drill."""
    mode = [] if "--drill" in arguments else ["--replace-source"]
    return run_vdarray("array", "restore", "--config", cluster.config_path, *mode, *arguments, **options)


def run_restore(cluster, *arguments, **options):
    """Returns the report of a restore that must succeed."""
    return json.loads(run_restore_command(cluster, "--json", *arguments, **options).stdout)


def get_restore_error(cluster, *arguments):
    result = run_restore_command(cluster, *arguments, check=False)
    assert result.returncode > 0, f"the restore was not refused:\n{result.stdout}"
    return result.stderr


def get_qualified_name(cluster, hold_name):
    (name,) = [hold["qualified_name"] for hold in cluster.run_json("array", "holds") if hold["name"] == hold_name]
    return name


def verify_hold(cluster, hold_name):
    return verify_bucket(cluster, "--hold", get_qualified_name(cluster, hold_name))


def verify_bucket(cluster, *arguments):
    """Returns the report of `array verify --bucket-only` for the only array that it checks."""
    result = cluster.run_cli("array", "verify", "--bucket-only", "--json", *arguments, check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert (result.returncode == 0) == report["is_whole"]
    (array,) = report["arrays"]
    return array | {"is_whole": report["is_whole"]}


def select_volumes(report, data_state):
    return [volume["name"] for volume in report["volumes"] if volume["data"] == data_state]


def list_named_volumes(text):
    return [volume for volume in VOLUMES if volume in text]


def get_problem_text(status):
    return "\n".join(problem["description"] for problem in status["problems"])
