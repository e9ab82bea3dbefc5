#!/usr/bin/env bash
# Usage: run_fuzzer.sh PROGRAM short|SECONDS
# A short run starts from an empty corpus and a fixed seed. A timed run keeps its corpus in PROGRAM.corpus.
# A failing input is saved as PROGRAM.crash-HASH; pass it to PROGRAM to reproduce the failure.
set -euo pipefail

program=$1
if [[ $2 == short ]]; then
    corpus_directory=$(mktemp -d)
    trap 'rm -rf "$corpus_directory"' EXIT
    limits=(-seed=1 -runs=2000)
else
    corpus_directory=$program.corpus
    mkdir -p "$corpus_directory"
    limits=("-max_total_time=$2")
fi

status=0
"$program" "${limits[@]}" -timeout=60 -rss_limit_mb=4096 -artifact_prefix="$program." "$corpus_directory" \
    >"$program.log" 2>&1 || status=$?
if ((status != 0)); then
    tail -n 100 "$program.log"
    exit "$status"
fi
echo "$(basename "$program"): $(grep DONE "$program.log")"
