"""With many volumes and NVMe hosts, a series of grants makes a healthy controller reset its clients.

Trigger: the array has 8,000 volumes and 1,000 registered hosts, each with an idle path to controller-0. The operator
runs `host grant HOST VOLUME` for one host after another, for 8 s. No node fails.

Expected: an NBD client of controller-0 keeps its connection. With --control the hosts are not connected.
"""
import resource
import time

import nbd

from clients_support import IS_CONTROL, run_cluster, run_main
from nvme_host import Association, get_subsystem_nqn

VOLUMES = [f"v{index}" for index in range(8000)]
HOST_NQNS = {f"h{index}": f"nqn.2027-01.test:h{index}" for index in range(1000)}


def detect_fault():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with run_cluster() as cluster:
        for host, nqn in HOST_NQNS.items():
            cluster.run_cli("host", "add", host, "--nqn", nqn)
        cluster.create_volumes(*VOLUMES)
        port, subsystem_nqn = cluster.get_node(0)["nvme_port"], get_subsystem_nqn(cluster)
        associations = [Association(port, subsystem_nqn, nqn) for nqn in HOST_NQNS.values() if not IS_CONTROL]
        with cluster.open_volume(VOLUMES[0]) as handle:
            deadline = time.monotonic() + 8
            for grant_count, (host, volume) in enumerate(zip(HOST_NQNS, VOLUMES), 1):
                cluster.run_cli("host", "grant", host, volume, check=False)
                if time.monotonic() > deadline or "leaving view" in cluster.read_log("controller-0"):
                    break
            print(f"association_count={len(associations)} grant_count={grant_count}")
            print(*(line for line in cluster.read_log("controller-0").splitlines() if "warning" in line), sep="\n")
            time.sleep(1)
            try:
                handle.pwrite(bytes(4096), 0)
            except nbd.Error as error:
                print(error)
                return True
    return False


run_main(detect_fault)
