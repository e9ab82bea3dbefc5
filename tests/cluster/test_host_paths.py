"""Many hosts can connect, and `status` and `drain` know which of them would not survive a controller's failure."""

import contextlib
import resource

from harness import CONTROLLERS, wait_until
from nvme_host import HOST_NQN, SET_FEATURES, Association, create_association, get_subsystem_nqn

KEEP_ALIVE_TIMER = 0x0F
RECOMMENDED_THREADS = {"controller.worker_count": 4, "controller.reserve_failover_workers": "true"}


def has_problem(cluster, text):
    return any(text in problem["description"] for problem in cluster.get_status()["problems"])


def test_host_with_one_path_is_named_and_is_not_stranded(cluster):
    cluster.run_cli("host", "add", "db-1", "--nqn", HOST_NQN)
    with create_association(cluster, 0):
        assert "db-1 have no path to controller-1" in cluster.get_cli_error("controller", "drain", "controller-0")
        assert "only path of these hosts: db-1" in cluster.get_cli_error("array", "upgrade", "check", "controller-0")
        assert has_problem(cluster, "db-1 have only one path, to controller-0")
        for arguments in [["controller-1"], ["controller-0", "--force"]]:
            cluster.run_cli("controller", "drain", *arguments)
            cluster.run_cli("controller", "resume", arguments[0])
            cluster.wait_until_healthy()
        with create_association(cluster, 1):
            cluster.run_cli("controller", "drain", "controller-0")
            assert not has_problem(cluster, "only one path")
        wait_until(lambda: has_problem(cluster, "only one path"), "the closed path is noticed")


def test_host_with_a_long_keep_alive_timeout_is_named(cluster):
    with create_association(cluster, 0) as association:
        for timeout_ms, expected_hosts in [(5000, [f'"{HOST_NQN}"']), (3000, []), (0, [f'"{HOST_NQN}"'])]:
            association.execute_admin_command(SET_FEATURES, (KEEP_ALIVE_TIMER, timeout_ms, 0))
            cluster.wait_for_status(lambda status: status["slow_failover_hosts"] == expected_hosts, "it is reported")
        assert has_problem(cluster, f'"{HOST_NQN}" have a keep-alive timeout')


def test_400_hosts_with_64_cpus_connect(make_cluster):
    cluster = make_cluster().start(RECOMMENDED_THREADS)
    volume_id = cluster.create_volumes("data")[0]["id"]
    cluster.write_volume("data", b"x" * 512)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    subsystem_nqn = get_subsystem_nqn(cluster)
    for port in [cluster.get_node(name)["nvme_port"] for name in CONTROLLERS]:
        with contextlib.ExitStack() as stack:
            hosts = [
                stack.enter_context(Association(port, subsystem_nqn, f"{HOST_NQN}{index}", requested_queue_count=64))
                for index in range(400)
            ]
            assert all(host.read_data(volume_id, 512, 0) == b"x" * 512 for host in hosts)
            wait_until(lambda: has_problem(cluster, "and 390 more have only one path"), "status counts the hosts")
