#!/usr/bin/python3
"""Compares latency before and during a drive fault, under verified load, and measures the speed of refill."""

import contextlib
import http.client
import os
import re
import signal
import struct
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_array import BenchOptions, Json, LocalArray
from scenario import Environment, Scenario, run_scenarios

DRIVE, SECOND_DRIVE = "drive-00", "drive-01"
WARM_UP_SECONDS = 10
COLD_BYTES = 10**10
COLD_SHARD = 255  # No shard has this id, so garbage collection never touches the cold strips.
COLD_PAYLOAD_SIZE = 2**20

# Runs a fault for a number of seconds, and returns its figures.
Fault = Callable[[LocalArray, float], Json]


def define_pauses(pause_seconds: float, run_seconds: float) -> Fault:
    def pause_drive(array: LocalArray, seconds: float) -> Json:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            array.signal_nodes(signal.SIGSTOP, DRIVE)
            time.sleep(pause_seconds)
            array.signal_nodes(signal.SIGCONT, DRIVE)
            time.sleep(run_seconds)
        return {}

    return pause_drive


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def upload_cold_strips(array: LocalArray, size: float) -> None:
    """Adds valid strips to the prefix of DRIVE alone. Whole segments would take 7 times the memory."""
    store = tomllib.loads((array.directory / "vdarray.toml").read_text())["object_store"]
    array_id = int(array.get_status()["array_id"], 16)
    payload = os.urandom(COLD_PAYLOAD_SIZE)
    payload_checksum = compute_crc32c(payload)

    def upload_strip(number: int) -> None:
        key = struct.pack("<QQQHH", array_id, 1, number, 0, COLD_SHARD)
        fields = struct.pack("<4sI", b"VDSP", 1) + key + struct.pack("<II", len(payload), payload_checksum)
        path = f"/{store['bucket']}/{array_id:016x}/strips/0000/{COLD_SHARD:04x}/{1:016x}-{number:016x}"
        for _ in range(10):
            with contextlib.closing(http.client.HTTPConnection(store["endpoint"].removeprefix("http://"))) as client:
                client.request("PUT", path, payload + fields + struct.pack("<I", compute_crc32c(fields)))
                if client.getresponse().status == 200:
                    return
        raise SystemExit(f"cannot upload {path}")

    with ThreadPoolExecutor(48) as executor:
        list(executor.map(upload_strip, range(int(size / COLD_PAYLOAD_SIZE) + 1)))


def replace_drive(array: LocalArray) -> None:
    """Only the new process gets capacity for the cold strips, so the controllers collect garbage as before."""
    array.signal_nodes(signal.SIGKILL, DRIVE)
    array.wait_for_status(lambda status: bool(status["drives"][0]["state"] == "down"))
    config_path = array.directory / "vdarray.toml"
    text = config_path.read_text()
    config_path.write_text(re.sub(r"(?m)^drive.data_capacity = .*$", 'drive.data_capacity = "1TiB"', text))
    array.run_cli("cluster", "start-node", DRIVE, "--wipe")
    config_path.write_text(text)


def measure_refill(array: LocalArray) -> Json:
    """The time includes the drive's admission and its listing. The bytes exclude strips that were deleted meanwhile."""
    start_time = array.record_event(f"{DRIVE} replaced")
    array.wait_for_status(lambda status: bool(status["drives"][0]["activity"] == "refilling"))
    array.wait_for_status(lambda status: bool(status["drives"][0]["refill_remaining_bytes"] == 0))
    seconds = array.record_event(f"{DRIVE} refilled") - start_time
    size = array.get_status()["drives"][0]["disk_used_bytes"]
    rate = round(size / seconds / 1e6)
    return {"refill_bytes": size, "refill_seconds": round(seconds, 1), "refill_mb_per_second": rate}


def refill_drive(array: LocalArray, _seconds: float = 0) -> Json:
    replace_drive(array)
    return measure_refill(array)


def refill_degraded_group(array: LocalArray, _seconds: float) -> Json:
    replace_drive(array)
    array.signal_nodes(signal.SIGKILL, SECOND_DRIVE)
    array.record_event(f"{SECOND_DRIVE} lost")
    return measure_refill(array)


def get_controller_memory(array: LocalArray) -> int:
    pids = [node["pid"] for node in array.read_cluster_file()["nodes"] if node["role"] == "controller"]
    return sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) * os.sysconf("SC_PAGESIZE")


def compute_p99_ratios(undisturbed: Json, disturbed: Json) -> Json:
    keys = {f"{kind}_p99_ratio": f"{kind}_latency_us" for kind in ("write", "read")}
    return {
        name: round(disturbed[key]["p99"] / undisturbed[key]["p99"], 2)
        for name, key in keys.items()
        if disturbed[key]["count"] > 0
    }


def define_scenario(description: str, fault: Fault, fixed_seconds: float = 0, read_share: float = 0) -> Scenario:
    """The phases are a warm-up, an undisturbed phase and the fault, which starts about 0.5 s into its phase."""

    def measure_fault(environment: Environment) -> Json:
        seconds = fixed_seconds or environment.duration
        with environment.create_array() as array:
            if fault in (refill_drive, refill_degraded_group):
                upload_cold_strips(array, COLD_BYTES * environment.scale)
            options: BenchOptions = {
                "rate": ",".join([environment.rate] * 3),
                "duration": f"{WARM_UP_SECONDS}s,{environment.duration}s,{seconds + 1}s",
                "read-share": read_share,
            }
            bench = array.start_bench(environment.make_options(options))
            bench.wait_for_load()
            time.sleep(WARM_UP_SECONDS + environment.duration - 0.5)
            initial_memory = get_controller_memory(array)
            start_time = array.record_event("the fault starts")
            figures = fault(array, seconds)
            time.sleep(max(0, start_time + seconds - time.time()))
            figures["controller_memory_growth_mb"] = round((get_controller_memory(array) - initial_memory) / 1e6)
            report = bench.wait_for_report()
        # A negative value means that the array fell behind, and that the undisturbed phase saw the fault.
        figures["fault_offset_seconds"] = round(start_time - report["phases"][2]["start_unix_time"], 1)
        return {**report, "events": array.events, "figures": figures | compute_p99_ratios(*report["phases"][1:])}

    measure_fault.__doc__ = description
    return measure_fault


def measure_idle_refill(environment: Environment) -> Json:
    """a wiped drive is refilled with 10 GB of cold strips, without load"""
    with environment.create_array() as array:
        upload_cold_strips(array, COLD_BYTES * environment.scale)
        return {"figures": refill_drive(array), "events": array.events}


SCENARIOS = {
    "pause-200ms": define_scenario("a drive pauses for 200 ms in every second", define_pauses(0.2, 0.8)),
    "pause-200ms-reads": define_scenario("the same with 70% reads", define_pauses(0.2, 0.8), read_share=0.7),
    "pause-5s": define_scenario("a drive pauses for 5 s, and catches up", define_pauses(5, 5), 10),
    "drive-paused": define_scenario("a drive pauses for 20 s, and catches up", define_pauses(20, 10), 30),
    "pause-60s": define_scenario("a drive pauses for 60 s, and catches up", define_pauses(60, 10), 70),
    "pause-60s-reads": define_scenario("the same with 70% reads", define_pauses(60, 10), 70, read_share=0.7),
    "slow": define_scenario("a drive runs for 2 ms in every 20 ms", define_pauses(0.018, 0.002)),
    "refill": define_scenario("a wiped drive is refilled with its share and 10 GB of cold strips", refill_drive, 20),
    "drive-refill": define_scenario("the same, and a second drive dies meanwhile", refill_degraded_group, 20),
    "refill-idle": measure_idle_refill,
}

if __name__ == "__main__":
    run_scenarios(__doc__, SCENARIOS)
