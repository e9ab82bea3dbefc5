"""Fixtures for tests on arrays of real processes."""

import contextlib
import signal
import threading

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster  # noqa: E402
from linux_guest import enter_network_namespace  # noqa: E402

ARRAY_TIMEOUT_SECONDS = 600
CLUSTERS_KEY = pytest.StashKey()


def pytest_configure():
    # Nodes run in their own sessions, so only the fixtures' clean-up stops them.
    # execnet sometimes starts a worker on another thread, which cannot set a signal handler.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for cluster in item.config.stash.get(CLUSTERS_KEY, []):
            report.sections.append((f"array in {cluster.directory}", cluster.describe_state()))


@contextlib.contextmanager
def manage_cluster(config, **options):
    cluster = Cluster(**options)
    clusters = config.stash.setdefault(CLUSTERS_KEY, [])
    clusters.append(cluster)
    # Stopping the array fails a client call that would otherwise block forever.
    watchdog = threading.Timer(ARRAY_TIMEOUT_SECONDS, cluster.run_cli, ["cluster", "down"])
    watchdog.start()
    try:
        yield cluster
        cluster.check_no_node_crashed()
    finally:
        watchdog.cancel()
        clusters.remove(cluster)
        cluster.destroy()


@pytest.fixture
def make_cluster(pytestconfig):
    """Returns a function that makes a Cluster, not yet started: make_cluster().start({"store.flush_age": "1s"})."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(manage_cluster(pytestconfig, **options))


@pytest.fixture
def cluster(make_cluster):
    """A running dev array with no volumes."""
    return make_cluster().start()


@pytest.fixture(scope="module")
def shared_cluster(pytestconfig):
    """A running dev array for the tests of one module, which must use distinct names and leave it healthy."""
    with manage_cluster(pytestconfig) as shared:
        yield shared.start()


@pytest.fixture
def isolated_network():
    """Runs the test, and the fixtures after this one, in a network namespace that has only a loopback interface."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(enter_network_namespace())
        except PermissionError:
            pytest.skip("creating a network namespace requires root")
        yield
