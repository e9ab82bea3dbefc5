#!/usr/bin/python3
"""Checks the models with Spin: no violation with every rule, and a violation without each one."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent

# SLOTS, DATA_FRAGMENTS, WRITE_QUORUM, FENCE_QUORUM. Each has WRITE_QUORUM + FENCE_QUORUM - SLOTS == DATA_FRAGMENTS.
Geometry = tuple[int, int, int, int]
PRODUCTION: Geometry = (7, 2, 4, 5)
CODED: Geometry = (4, 2, 3, 3)  # The smallest in which a record needs two fragments.
COPIED: Geometry = (4, 1, 2, 3)  # The smallest in which lost devices can cover the intersection of two quorums.


@dataclass(frozen=True)
class Search:
    geometry: Geometry
    epochs: int = 2
    sequences: int = 1
    updates: int = 0
    restarts: int = 0
    vacancies: int = 0
    removed_rule: str = ""
    model: str = "shard_log.pml"

    def get_definitions(self) -> list[str]:
        values = dict(zip(("SLOTS", "DATA_FRAGMENTS", "WRITE_QUORUM", "FENCE_QUORUM"), self.geometry))
        values.update(EPOCHS=self.epochs, SEQUENCES=self.sequences)
        values.update(MAX_UPDATES=self.updates, MAX_RESTARTS=self.restarts, INITIAL_VACANCIES=self.vacancies)
        if self.removed_rule:
            values[f"WITHOUT_{self.removed_rule}"] = 1
        return [f"-D{name}={value}" for name, value in values.items()]


COMMIT_RULES = (
    "DurableOnWriteQuorum", "CommitOnFenceQuorum", "CountOnlyLaterBatches", "IgnoreResentRecords", "IgnoreRefusals",
    "ForgetReplacedMember", "IgnoreRepliesOfFormerMembers",
)

# The bounds of each search without a rule lie within those of a search with every rule, in one of the lists.
QUICK_SEARCHES = [
    Search(COPIED, epochs=3, restarts=2, removed_rule="TakeoverOnFenceQuorumOfSlots"),
    Search(CODED, epochs=3, restarts=1),
    Search(CODED, epochs=3, restarts=1, removed_rule="RecordAssignedByRoot"),
    Search(PRODUCTION),
    Search(PRODUCTION, removed_rule="DurableOnWriteQuorum"),
    Search(PRODUCTION, removed_rule="FenceQuorum"),
    Search(PRODUCTION, removed_rule="RepairTail"),
    Search(PRODUCTION, removed_rule="RejectStaleEpoch"),
    Search(CODED, updates=3, restarts=1),
    Search(CODED, updates=3, restarts=1, removed_rule="FlushBeforeReplacingMember"),
    Search(CODED, updates=1, restarts=1, removed_rule="ReadmitOnlyCompleteLogs"),
    Search(CODED, restarts=1, removed_rule="OnlyMembersVote"),
    Search(CODED, restarts=1, removed_rule="RestartedMembersNeedAllSlots"),
    Search(CODED, updates=2, restarts=2),
    Search(CODED, updates=2, restarts=2, removed_rule="SubstitutionNeedsSecondFence"),
    Search(COPIED, epochs=3, restarts=2, vacancies=2),
    Search(COPIED, epochs=3, restarts=2, vacancies=2, removed_rule="FillOnlyNeededSlots"),
    Search(COPIED, restarts=2, vacancies=2, removed_rule="FillNeedsIntactLogs"),
    Search(CODED, sequences=2, updates=1),
    Search(CODED, sequences=2, removed_rule="CommitInOrder"),
    Search(CODED, updates=1, removed_rule="RootCommittedOnQuorum"),
    Search(CODED, updates=1, removed_rule="TrimOnlyOnCommittedRoot"),
    *(Search(PRODUCTION, restarts=1, removed_rule=rule, model="commit_rule.pml") for rule in ("", *COMMIT_RULES)),
]

FULL_SEARCHES = [
    Search(PRODUCTION, updates=1, restarts=2),
    Search(PRODUCTION, updates=3, restarts=1),
    Search(PRODUCTION, updates=3, restarts=1, removed_rule="FlushBeforeReplacingMember"),
    Search(PRODUCTION, updates=1, restarts=1, removed_rule="ReadmitOnlyCompleteLogs"),
    Search(PRODUCTION, restarts=2, vacancies=2),
    Search(PRODUCTION, restarts=2, vacancies=3),
    Search(CODED, epochs=3, restarts=2),
    Search(CODED, epochs=3, updates=1, restarts=1),
    Search(CODED, sequences=2, updates=3, restarts=1),
    Search(CODED, updates=4, restarts=2),
    Search(COPIED, epochs=3, restarts=2),
    Search(COPIED, updates=4, restarts=2),
]


def run_verifier(search: Search, hash_bits: int) -> str:
    optimization = "-O0" if search.removed_rule and search.restarts < 2 else "-O2"
    # -o1 and -o2 keep variables that Spin takes for dead. Every step is global, so partial order reduction is useless.
    commands = [
        ["spin", *search.get_definitions(), "-o1", "-o2", "-a", search.model],
        ["gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DHC4", "-DMEMLIM=16384", "-o", "pan", "pan.c"],
        ["./pan", "-n", f"-w{hash_bits}"],
    ]
    with tempfile.TemporaryDirectory() as directory:
        for source in MODEL_DIRECTORY.glob("*.pml"):
            shutil.copy(source, directory)
        for command in commands:
            output = subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout
    return output


def check_search(search: Search, hash_bits: int) -> bool:
    output = run_verifier(search, hash_bits)
    has_violation = "assertion violated" in output and "invalid array index" not in output
    is_complete = "errors: 0" in output and not re.search("Search not completed|depth too small", output)
    is_expected = has_violation if search.removed_rule else is_complete
    state_count = re.findall(r"(\S+) states, stored", output)[0]
    print(f"{'ok' if is_expected else 'FAILED'}: {'violation' if has_violation else 'no violation'} in {state_count} "
          f"states: {' '.join(search.get_definitions())} {search.model}", flush=True)
    if not is_expected:
        print(output)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full", action="store_true", help="run the large searches, of a few GiB each")
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    arguments = parser.parse_args()
    searches, hash_bits = (FULL_SEARCHES, 27) if arguments.full else (QUICK_SEARCHES, 23)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda search: check_search(search, hash_bits), searches))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
