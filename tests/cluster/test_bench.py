"""`vdarray bench` and the benchmark scripts."""

import json
import subprocess
import sys

import pytest
from harness import BINARY, MIB, REPOSITORY, run_command

SHORT_RUN = ("--duration=300ms", "--working-set=4MiB")


@pytest.mark.parametrize(
    "options",
    [
        "--queue-depth=1,16 --size=512 --read-share=0.5",
        "--protocol=nvme --path=peer --size=256KiB --sequential --rate=100 --read-share=0.5",
        "--check-history --repeat-share=1 --threads=2",
        "--multipath --owned-by=controller-1 --zero-share=0.3",
        "--compressible --check-history --active-owner=controller-0",
    ],
)
def test_workload_is_verified(shared_cluster, options):
    report = shared_cluster.run_json("bench", *SHORT_RUN, *options.split())
    assert report["verified_bytes"] == pytest.approx(4 * MIB, rel=0.25)
    for phase in report["phases"]:
        assert phase["write_latency_us"]["count"] > 0
        assert phase["server"]["cpu_us_per_request"] is not None


@pytest.mark.parametrize("protocol", ["nbd", "nvme"])
@pytest.mark.parametrize("option", ["--multipath", "--shared-connection"])
def test_database_mix_reports_each_stream(shared_cluster, protocol, option):
    options = ["--database", "--working-set=16MiB", "--duration=1s", "--bulk-threads=2", "--checkpoint-pause=20ms"]
    report = shared_cluster.run_json("bench", *options, f"--protocol={protocol}", option)
    assert report["verified_bytes"] == pytest.approx(16 * MIB, rel=0.1)
    (phase,) = report["phases"]
    counts = {name: stream["latency_us"]["count"] for name, stream in phase["database"].items()}
    assert all(counts.values()), counts
    assert counts["small_commits"] + counts["large_commits"] == phase["write_latency_us"]["count"]
    assert counts["page_reads"] == phase["read_latency_us"]["count"]


def test_volume_of_another_host_is_not_overwritten(cluster):
    cluster.create_volumes("ledger000")
    cluster.write_volume("ledger000", b"x" * 512)
    options = ["--prefix=ledger", "--volumes=1", "--sequential", "--working-set=64KiB", "--duration=100ms"]
    cluster.run_cli("host", "add", "ledger-host", "--nqn=nqn.2027-01.test:ledger")
    cluster.run_cli("host", "grant", "ledger-host", "ledger000")
    result = cluster.run_cli("bench", *options, check=False)
    assert result.returncode == 1 and "ledger000 is granted to host ledger-host" in result.stderr
    cluster.run_cli("host", "revoke", "ledger-host", "ledger000")
    cluster.run_cli("host", "add", "bench-host", "--address=127.0.0.1")
    cluster.run_cli("host", "grant", "bench-host", "ledger000")
    assert cluster.read_volume("ledger000", 512) == b"x" * 512
    cluster.run_cli("bench", *options)


def test_wrong_data_fails_the_run(shared_cluster):
    options = ["--prefix=damaged", "--volumes=1", "--sequential", "--read-share=1", "--working-set=64KiB"]
    command = [BINARY, "bench", "--directory", shared_cluster.directory, *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if line.startswith("load"))
        shared_cluster.write_volume("damaged000", b"x" * 512, offset=8192)
        assert "volume damaged000: offset 8192: read corrupt data" in process.stderr.read()
    assert process.returncode == 1


@pytest.mark.parametrize(
    "options, message",
    [
        ("--size=1000", "multiple of 512"),
        ("--read-share=0.8 --zero-share=0.3", "exceeds 1"),
        ("--rate=1,2,3 --duration=1s,2s", "one per phase"),
        ("--checkpoints=2", "--checkpoints requires --database"),
        ("--database --queue-depth=4", "--database excludes --queue-depth"),
        ("--prefix=small --volume-size=1MiB", "lower --working-set"),
    ],
)
def test_invalid_options_are_explained(shared_cluster, options, message):
    result = shared_cluster.run_cli("bench", *options.split(), check=False)
    assert result.returncode == 1 and message in result.stderr


def test_interactive_phases_share_one_prefill(shared_cluster):
    lines = ["--queue-depth=1 --active-volumes=1", "--rate=500 --protocol=nvme --read-share=1", "--rate=500"]
    command = [BINARY, "bench", "--directory", shared_cluster.directory, "--interactive", "--working-set=4MiB"]
    text = "".join(f"{line} --duration=300ms\n" for line in lines)
    output = subprocess.run([*command, "--threads=2"], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout
    prefill, closed_loop, reads, writes, verification = map(json.loads, output.splitlines())
    assert prefill["thread_count"] == 2 and closed_loop["worst_volume"]["name"] == "bench000"
    assert reads["write_latency_us"]["count"] == 0 < reads["read_latency_us"]["count"]
    assert writes["read_latency_us"]["count"] == 0 < writes["write_latency_us"]["count"]
    assert verification["verified_bytes"] == pytest.approx(4 * MIB, rel=0.25)


def test_script_prints_one_line_per_scenario_and_cleans_up(make_cluster):
    unstarted = make_cluster()
    options = ["--profile=dev", "--scale=0.002", f"--base-port={unstarted.base_port}"]
    command = [sys.executable, REPOSITORY / "benchmarks/run.py", "reference:1", "one-controller:1@100000", *options]
    result = run_command(*command, "--parent-directory", unstarted.scratch_directory)
    header, *lines, verification = (line.split() for line in result.stdout.splitlines())
    rows = [dict(zip(header, line)) for line in lines]
    assert [(row["scenario"], row["offered"]) for row in rows] == [("reference", "500"), ("one-controller", "200")]
    assert all(int(row["p99"]) > 0 for row in rows) and verification[0].startswith("verified_bytes=")
    assert not list(unstarted.scratch_directory.iterdir())


def test_script_runs_the_database_mix_and_a_bucket_behind_https(make_cluster):
    unstarted = make_cluster()
    options = ["--profile=dev", "--scale=0.002", f"--base-port={unstarted.base_port}", "--warm-up=0", "--threads"]
    options += [
        "--workload=volumes=8",
        "--set=store.flush_age=100ms",
        f"--parent-directory={unstarted.scratch_directory}",
    ]
    result = run_command(sys.executable, REPOSITORY / "benchmarks/run.py", "database:1", "https:1", *options)
    _, database, https, verification = result.stdout.splitlines()
    assert "commit_in_checkpoint=" in database and "controller/worker=" in database
    assert https.startswith("https 500 ") and verification.startswith("verified_bytes=")
