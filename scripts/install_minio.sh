#!/bin/sh
# Prints the path of the MinIO server that the tests start. Debian has none, so unless it is in PATH, this installs
# conda-forge's into build/minio. Prints nothing if that needs micromamba, and micromamba is missing.
set -eu

command -v minio && exit 0
prefix=$(realpath -m "$(dirname "$0")/../build/minio")
mkdir -p "$(dirname "$prefix")"
exec 9>"$prefix.lock"
flock 9
if [ ! -x "$prefix/bin/minio" ]; then
    if ! command -v micromamba >/dev/null; then
        echo "The tests against MinIO are skipped: neither minio nor micromamba is in PATH." >&2
        exit 0
    fi
    micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge minio-server >&2
fi
echo "$prefix/bin/minio"
