"""The known issues that only the reference benchmark shows. `make benchmark-test` runs this; `make test` does not.

The arrays need an idle machine with 32 CPUs and about 100 GiB of memory. Whether an issue shows depends on the machine,
so the expected failures are not strict. A run that fails, or reads wrong data, is an error.
"""

import json
import os
import shlex
import subprocess
import sys

import pytest

from harness import REPOSITORY

MAX_RECOVERY_SECONDS = 10


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=False)


@pytest.fixture(scope="module")
def run_benchmark(tmp_path_factory):
    """Returns a function that runs benchmarks/run.py, and returns the last result of each scenario by name."""

    def run_scenarios(*arguments):
        output_path = tmp_path_factory.mktemp("benchmark") / "results.json"
        options = [f"--output={output_path}", *shlex.split(os.environ.get("BENCHMARK_ARGS", ""))]
        subprocess.run([sys.executable, REPOSITORY / "benchmarks/run.py", *arguments, *options], check=True)
        return {result["name"]: result for result in json.loads(output_path.read_text())}

    return run_scenarios


@pytest.fixture(scope="module")
def reference_results(run_benchmark):
    return run_benchmark("reference:10", "pause-200ms:5", "peak:6", "store-pause-5s")


@pytest.fixture(scope="module")
def takeover_result(run_benchmark):
    return run_benchmark("controller-killed:12", "--workload=timeout=2m")["controller-killed"]


def get_write_seconds(result, statistic):
    return result["phase"]["write_latency_us"][statistic] / 1e6


@mark_known_issue("p99 misses 1 ms")
@pytest.mark.parametrize("scenario", ["reference", "pause-200ms"])
def test_p99_is_below_1_ms(reference_results, scenario):
    assert get_write_seconds(reference_results[scenario], "p99") < 0.001


@mark_known_issue("a backlog drains slowly")
@pytest.mark.parametrize("scenario", ["reference", "pause-200ms"])
def test_no_write_takes_a_second(reference_results, scenario):
    assert get_write_seconds(reference_results[scenario], "max") < 1


@mark_known_issue("flush is barely faster than the reference load")
def test_no_write_stalls_after_an_overload_and_a_bucket_pause(reference_results):
    assert get_write_seconds(reference_results["store-pause-5s"], "max") <= MAX_RECOVERY_SECONDS


@mark_known_issue("flush is barely faster than the reference load")
def test_backlog_drains_after_an_overload_and_a_bucket_pause(reference_results):
    assert reference_results["store-pause-5s"]["figures"]["catch_up_s"] is not None


@mark_known_issue("the surviving controller stays behind")
def test_no_write_stalls_after_a_takeover(takeover_result):
    assert get_write_seconds(takeover_result, "max") <= MAX_RECOVERY_SECONDS


@mark_known_issue("a replay that exceeds the write buffer proceeds at the speed of flush")
def test_replay_of_8_gb_ends_in_time(takeover_result):
    assert takeover_result["figures"]["replay_s"] <= MAX_RECOVERY_SECONDS


@mark_known_issue("a replay that exceeds the write buffer needs the bucket")
def test_replay_of_8_gb_ends_while_the_bucket_is_paused(run_benchmark):
    figures = run_benchmark("controller-and-store:12")["controller-and-store"]["figures"]
    assert figures["left_in_log_gb"] == 0 and figures["replay_s"] <= MAX_RECOVERY_SECONDS


@mark_known_issue("collection at 75% fill needs more than the background CPUs")
def test_the_offered_rate_is_reached_at_75_percent_fill(run_benchmark):
    phase = run_benchmark("fill-75:20")["fill-75"]["phase"]
    assert phase["achieved_rate"] >= 0.99 * phase["offered_rate"]


@mark_known_issue("the database mix saturates the busiest worker of a slow VM")
def test_p99_of_database_commits_is_below_1_second(run_benchmark):
    assert run_benchmark("database:6")["database"]["figures"]["commit_to_16k"] < 1e6


@mark_known_issue("checkpoints and backups delay commits by tens of milliseconds")
def test_p99_of_database_commits_is_below_1500_us(run_benchmark):
    assert run_benchmark("database:20")["database"]["figures"]["commit_to_16k"] < 1500


@mark_known_issue("70% reads nearly saturate the workers")
@pytest.mark.parametrize("scenario", ["read-mix", "cold-map", "two-drives-down-reads"])
def test_p99_of_reads_is_below_1500_us(run_benchmark, scenario):
    assert run_benchmark(f"{scenario}:10")[scenario]["phase"]["read_latency_us"]["p99"] < 1500


@mark_known_issue("forwarding adds over 10 ms to p99")
def test_p99_of_forwarded_writes_is_below_1250_us(run_benchmark):
    assert get_write_seconds(run_benchmark("forwarded:10")["forwarded"], "p99") < 0.00125


@mark_known_issue("one volume saturates its worker")
def test_p99_of_one_volume_is_below_1_ms_at_100000_writes_per_second(run_benchmark):
    assert get_write_seconds(run_benchmark("one-volume:10")["one-volume"], "p99") < 0.001


@mark_known_issue("a paused drive raises p99")
def test_a_paused_drive_raises_p99_by_at_most_25_percent(reference_results):
    assert reference_results["pause-200ms"]["figures"]["ratio"] <= 1.25


@mark_known_issue("flush is slower than the reference load")
@pytest.mark.parametrize("scenario", ["fill-80", "store-slow"])
def test_unflushed_bytes_do_not_grow(run_benchmark, scenario):
    phase = run_benchmark(f"{scenario}:20")[scenario]["phase"]
    assert (phase["unflushed_bytes_per_second"] or 0) <= 0.01 * phase["bytes_per_second"]
