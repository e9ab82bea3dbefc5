"""Reads, writes and zeroing through both controllers, with a history that is checked for linearizability."""

import contextlib
import json
import re
import signal
import subprocess

from harness import BINARY, wait_until

# The promised limit on the time without I/O after a controller fails.
MAX_LATENCY_SECONDS = 10
LOAD_RATE = 1000


class CheckedLoad:
    def __init__(self, cluster, options):
        self._progress_path = cluster.scratch_directory / "load.log"
        self.report = None  # Of the only phase, once the load has finished.
        command = [BINARY, "bench", "--directory", cluster.directory, "--json", "--multipath", "--check-history"]
        command += [f"--rate={LOAD_RATE}", "--duration=1h", "--timeout=60s", "--working-set=8MiB", *options]
        with self._progress_path.open("w") as progress:
            self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress)

    def get_seconds(self):
        """Returns the reply count of each completed second."""
        progress = self._progress_path.read_text()
        assert self._process.poll() is None, f"the load failed:\n{progress[-4000:]}"
        return [int(count) for count in re.findall(r"^load +\d+ s: +(\d+) requests/s", progress, re.MULTILINE)]

    def wait_for_seconds(self, second_count):
        expected_count = len(self.get_seconds()) + second_count
        wait_until(lambda: len(self.get_seconds()) >= expected_count, f"the load has run for {second_count} more s")

    def wait_for_service(self):
        """Waits for a whole second, begun after this call, in which most of the offered requests are answered."""
        first_index = len(self.get_seconds()) + 1
        wait_until(lambda: max(self.get_seconds()[first_index:], default=0) > 0.9 * LOAD_RATE, "requests are answered")

    def finish(self):
        """Ends the load, which then reads everything back and checks the history."""
        self._process.send_signal(signal.SIGINT)
        output, _ = self._process.communicate(timeout=120)
        assert self._process.returncode == 0, f"the load failed:\n{self._progress_path.read_text()[-4000:]}"
        self.report = json.loads(output)["phases"][0]

    def get_max_latency_seconds(self):
        return max(self.report[name]["max"] for name in ("write_latency_us", "read_latency_us")) / 1e6

    def kill(self):
        self._process.kill()
        self._process.communicate()


@contextlib.contextmanager
def run_checked_load(cluster, *options, max_latency_seconds=MAX_LATENCY_SECONDS):
    """Runs the load during the block. max_latency_seconds is None for faults beyond the failure budget."""
    load = CheckedLoad(cluster, options)
    try:
        load.wait_for_seconds(1)
        yield load
        load.wait_for_service()
        load.finish()
    finally:
        if load.report is None:
            load.kill()
    assert max_latency_seconds is None or load.get_max_latency_seconds() < max_latency_seconds


def wait_until_sole_owner(cluster, controller, timeout=60):
    def is_sole_owner(status):
        return status["health"] == "degraded" and {shard["owner"] for shard in status["shards"]} == {controller}

    return cluster.wait_for_status(is_sole_owner, f"{controller} owns every shard", timeout)


def wait_until_balanced(cluster):
    def is_balanced(status):
        shard_counts = [node["shard_count"] for node in status["controllers"]]
        return status["health"] == "healthy" and shard_counts == [len(status["shards"]) // 2] * 2

    cluster.wait_for_status(is_balanced, "the array is healthy and each controller owns half of the shards")
