"""The bucket throttles requests, or requires a checksum as under Object Lock."""

import re
import threading
import urllib.error
import urllib.request

import pytest
from checked_load import run_checked_load, wait_until_balanced
from harness import CONTROLLERS, DRIVES, HTTP_OPENER, run_vdarray, wait_until
from recovery import SETTINGS, start_filled_cluster, verify_volumes, wait_until_restorable

RANDOM_THROTTLING = {"effect": "throttle", "probability": 0.3}
RATE_LIMIT = {"effect": "throttle", "operations": ["PUT", "DELETE"], "allowed_rate": 60}


def get_epochs(status):
    return [(shard["owner"], shard["epoch"]) for shard in status["shards"]]


@pytest.mark.parametrize("rule", [RANDOM_THROTTLING, RATE_LIMIT], ids=["random", "rate"])
def test_throttling_moves_no_shard_and_is_no_loss_of_access(make_cluster, rule):
    cluster = make_cluster().start(SETTINGS)
    with run_checked_load(cluster) as load:
        wait_until_balanced(cluster)
        epochs = get_epochs(cluster.get_status())
        cluster.set_bucket_denials([rule])
        load.wait_for_seconds(10)
    cluster.wait_until_flushed()
    assert get_epochs(cluster.get_status()) == epochs
    assert cluster.sum_metric("vdarray_object_store_throttled_retries_total", DRIVES) > 50
    for name in CONTROLLERS:
        assert not re.search("object store requests fail: .*SlowDown", cluster.read_log(name))


def test_restore_waits_for_throttling_to_end(make_cluster):
    cluster, _, contents = start_filled_cluster(make_cluster)
    wait_until_restorable(cluster)
    cluster.kill_nodes(*CONTROLLERS, *DRIVES)
    for name in DRIVES:
        cluster.start_node(name, wipe=True)
    cluster.set_bucket_denials([{"effect": "throttle"}])
    relief = threading.Timer(5, cluster.set_bucket_denials, [[RANDOM_THROTTLING]])
    relief.start()
    try:
        run_vdarray("array", "restore", "--replace-source", "--config", cluster.config_path)
    finally:
        relief.join()
    verify_volumes(cluster.start(), contents)


def test_every_upload_has_a_valid_checksum(make_cluster):
    cluster = make_cluster().start(SETTINGS)
    cluster.set_bucket_denials([{"effect": "require_checksum"}])
    url = "{endpoint}/{bucket}/other".format(**cluster.get_bucket_settings())

    def upload(headers):
        HTTP_OPENER.open(urllib.request.Request(url, b"123456789", headers, method="PUT"), timeout=10).close()

    upload({"x-amz-checksum-crc32c": "4waSgw=="})  # 0xe3069283, the check value of CRC32C.
    for headers in [{}, {"x-amz-checksum-crc32c": "AAAAAA=="}]:
        with pytest.raises(urllib.error.HTTPError, match="400"):
            upload(headers)
    cluster.create_volumes("volume")
    cluster.write_volume("volume", b"data" * 1024)
    cluster.wait_until_flushed(timeout=20)
    wait_until(lambda: cluster.get_status()["object_store"]["lag_seconds"] == 0, "the restore point is current")
    assert cluster.sum_metric("vdarray_object_store_put_bytes_total", DRIVES) > 0
    assert "requires a checksum" not in "".join(map(cluster.read_log, CONTROLLERS + DRIVES))


def test_stand_in_limits_the_versions_of_a_key(cluster):
    cluster.set_bucket_denials([{"effect": "limit_versions", "prefix": "other", "max_version_count": 1}])
    url = "{endpoint}/{bucket}/other".format(**cluster.get_bucket_settings())
    request = urllib.request.Request(url, b"data", method="PUT")
    HTTP_OPENER.open(request, timeout=10).close()
    with pytest.raises(urllib.error.HTTPError, match="400"):
        HTTP_OPENER.open(request, timeout=10)
