"""Steps that the tests of the replica share."""

import shutil
from datetime import datetime

from harness import OBJECT_STORE, REPLICA_STORE
from recovery import SETTINGS, VOLUMES, replace_nodes, write_volumes

REPLICA_SETTINGS = SETTINGS | {"replica.interval": "200ms"}


def start_replicated_cluster(make_cluster, settings=None):
    """Returns a running array with a current replica, and the content of its volumes."""
    cluster = make_cluster().start(REPLICA_SETTINGS | (settings or {}), has_replica=True)
    cluster.create_volumes(*VOLUMES)
    contents = write_volumes(cluster)
    wait_until_replicated(cluster)
    return cluster, contents


def wait_until_replicated(cluster):
    """Returns the member `replica` of a status in which the replica lacks no change."""
    cluster.wait_until_flushed()
    status = cluster.wait_for_status(lambda status: status["replica"]["lag_seconds"] == 0, "the replica is current")
    return status["replica"]


def wait_for_replica_error(cluster, text):
    status = cluster.wait_for_status(lambda status: text in (status["replica"]["error"] or ""), f"it reports {text}")
    return status["replica"]


def list_replica_objects(cluster, directory):
    """Returns the files of the stand-in's objects under ARRAY/directory/."""
    return sorted((cluster.directory / REPLICA_STORE).glob(f"*+{directory}+*"))


def destroy_region(cluster):
    """Loses every controller and drive and the first bucket. Starts blank drives, an empty bucket and the replica."""
    cluster.stop()
    shutil.rmtree(cluster.directory / OBJECT_STORE)
    replace_nodes(cluster)
    if REPLICA_STORE in cluster.get_nodes():
        cluster.start_node(REPLICA_STORE)
    return cluster


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()
