"""The set-up of test workers."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def test_a_worker_can_start_outside_the_main_thread(pytestconfig):
    conftest = pytestconfig.pluginmanager.get_plugin(str(Path(__file__).with_name("conftest.py")))
    with ThreadPoolExecutor() as executor:
        assert executor.submit(conftest.pytest_configure).exception() is None
