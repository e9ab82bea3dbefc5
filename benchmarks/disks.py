"""Scenarios with drives on ext4: on a real disk, and on loop devices that hang or are slow."""

import functools
import re
import time
from collections.abc import Iterator
from pathlib import Path

from bench_session import Json
from controller_faults import run_failover
from devices import (
    freeze_file_systems,
    limit_bandwidth,
    prepare_loop_devices,
    prepare_real_disk,
    run_command,
    run_fio_writes,
)
from drive_faults import CATCH_UP_SECONDS, DRIVE, measure_fault, wait_for_refill
from local_array import LocalArray, is_healthy
from results import Result
from scenario import EventLog, Request, Scenario
from testbed import GIB, MIB, Setup

DRIVES = [f"drive-{index:02}" for index in range(14)]
FAULTY_DRIVES = DRIVES[:3]
ADDED_READ_SHARE = 0.3
CAPPED_BANDWIDTH = 25 * MIB
FIO_SECONDS = 5
FAULTY_DISK_SETUP = Setup(prepare_devices=functools.partial(prepare_loop_devices, FAULTY_DRIVES, False))
CAPPED_DISK_SETUP = Setup(
    sizes={"preallocation.local_disk": 0}, prepare_devices=functools.partial(prepare_loop_devices, DRIVES, True)
)
REAL_DISK_SETUP = Setup(prepare_devices=functools.partial(prepare_real_disk, DRIVE))
# With one drive group, a drive's share is a fifth of the working set.
HTTPS_REFILL_SETUP = Setup(
    workload={"size": MIB, "sequential": True, "working-set": 14 * GIB, "skew": 0},
    sizes={"drive.data_capacity": 4 * GIB, "preallocation.local_disk": 3 * GIB},
    up_arguments=["--https", "--drive-count=7"],
    prepare_devices=REAL_DISK_SETUP.prepare_devices,
)


def get_disk_directories(array: LocalArray, names: list[str]) -> list[Path]:
    return [Path(drive["data_directory"]).parent for drive in array.read_config()["drives"] if drive["name"] in names]


def define_freezes(description: str, frozen_seconds: float | None) -> Scenario:
    """The disks are frozen repeatedly for `frozen_seconds`, or else once for the whole duration."""

    def freeze_disks(array: LocalArray, events: EventLog, duration: int) -> Json:
        end_time = events.record_event("frozen") + duration
        while time.time() < end_time:
            with freeze_file_systems(get_disk_directories(array, FAULTY_DRIVES)):
                time.sleep(frozen_seconds or duration)
            time.sleep(0.1)
        events.record_event("unfrozen")
        time.sleep(CATCH_UP_SECONDS)
        return {}

    def measure_freezes(request: Request) -> Iterator[Result]:
        yield from measure_fault(request, freeze_disks, {}, FAULTY_DISK_SETUP)
        request.testbed.acquire_array(FAULTY_DISK_SETUP)[0].wait_for_status(is_healthy)

    return Scenario(description, measure_freezes)


def measure_capped_failover(request: Request) -> Iterator[Result]:
    array, session = request.testbed.acquire_array(CAPPED_DISK_SETUP)
    directories = get_disk_directories(array, DRIVES)
    run_command("sync", "--file-system", *directories)
    yield run_failover(request, array, session, condition=limit_bandwidth(directories, CAPPED_BANDWIDTH))


def estimate_append_p99_us(counters: dict[str, float]) -> int:
    """Interpolates linearly within a bucket of the drive's histogram."""
    pattern = re.compile(r'drive_append_latency_seconds_bucket\{le="([^"+]+)"\}')
    buckets = sorted((float(match[1]), count) for name, count in counters.items() if (match := pattern.match(name)))
    rank = 0.99 * counters["drive_append_latency_seconds_count"]
    for (lower, lower_count), (upper, upper_count) in zip([(0.0, 0.0), *buckets], buckets):
        if upper_count > rank:
            return round(1e6 * (lower + (upper - lower) * (rank - lower_count) / (upper_count - lower_count)))
    return round(1e6 * buckets[-1][0])


def measure_real_disk(request: Request) -> Iterator[Result]:
    """Afterwards fio repeats the drive's log writes and strip writes, at their mean sizes and rates."""
    array, _ = request.testbed.acquire_array(REAL_DISK_SETUP)
    array.kill_nodes(DRIVE)
    array.start_modified_node(DRIVE, {r"injection\.log_\w+": None})
    array.wait_for_status(is_healthy)
    load = {"rate": request.rate * (1 + ADDED_READ_SHARE), "read-share": ADDED_READ_SHARE / (1 + ADDED_READ_SHARE)}
    array, session = request.acquire_warm_array(load, REAL_DISK_SETUP)
    with array.measure_counters(DRIVE) as counters:
        phase = session.run_phase(request.make_options(load))
    drive = array.get_status()["drives"][0]
    array.kill_nodes(DRIVE)
    write_count = counters["drive_log_writes_total"]
    write_size = round(counters["drive_log_written_bytes_total"] / write_count / 4096) * 4096
    write_rate = max(1, round(write_count / request.duration))
    job: Json = {"size": GIB, "overwrite": 1, "time_based": 1, "runtime": FIO_SECONDS}
    log_job = {"direct": 1, "sync": "dsync", "ioengine": "io_uring", "iodepth": 32, "rate_process": "poisson"}
    strip_job = {"bs": MIB, "rate": max(MIB, round(counters["strip_uploaded_bytes_total"] / request.duration))}
    jobs = {"appends": job | log_job | {"bs": write_size, "rate_iops": write_rate}, "strips": job | strip_job}
    fio = run_fio_writes(get_disk_directories(array, [DRIVE])[0], jobs)
    figures = {
        "append_p99": estimate_append_p99_us(counters),
        "fio_p99": round(fio["clat_ns"]["percentile"]["99.000000"] / 1000),
        "log_writes_per_s": write_rate,
        "fio_writes_per_s": round(fio["iops"]),
        "log_write_kib": write_size // 1024,
        "refilled_mb": round((counters["strip_refilled_bytes_total"] + drive["refill_remaining_bytes"]) / 1e6),
    }
    yield Result(request.name, phase, figures)


def measure_https_refill(request: Request) -> Iterator[Result]:
    """The time runs from the start of the wiped drive until its file system is synced."""
    array, _ = request.testbed.acquire_array(HTTPS_REFILL_SETUP)
    (directory,) = get_disk_directories(array, [DRIVE])
    array.kill_nodes(DRIVE)
    run_command("sync", "--file-system", directory)
    job = {"size": 2 * GIB, "bs": MIB, "direct": 1, "ioengine": "io_uring", "iodepth": 16, "end_fsync": 1}
    disk_rate = run_fio_writes(directory, {"strips": job})["bw_bytes"]
    array.start_modified_node(DRIVE, {r"preallocation\.local_disk": None}, "--wipe")
    start_time = time.monotonic()
    wait_for_refill(array)
    run_command("sync", "--file-system", directory)
    seconds, size = time.monotonic() - start_time, array.get_status()["drives"][0]["disk_used_bytes"]
    figures = {"refill_gb": round(size / 1e9, 1), "refill_mb_per_s": round(size / seconds / 1e6)}
    yield Result(request.name, figures=figures | {"fio_mb_per_s": round(disk_rate / 1e6)})


SCENARIOS = {
    "disks-hung": define_freezes("the local disks of three drives of a drive group hang for SECONDS", None),
    "disks-slow": define_freezes("the same disks hang for 400 ms at a time, with 100 ms between", 0.4),
    "disks-capped": Scenario("failover with every drive's log and local disk on 25 MiB/s", measure_capped_failover),
    "real-disk": Scenario("one drive on a real disk, with 30% reads added, against fio", measure_real_disk),
    "real-disk-refill": Scenario("refill over HTTPS onto a real disk, against fio", measure_https_refill),
}
