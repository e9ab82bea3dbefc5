#!/bin/sh
# Usage: install_conda_program.sh PROGRAM PACKAGE
# Prints the path of a program that the tests start and Debian lacks. Unless it is in PATH, this installs conda-forge's
# PACKAGE into build/PROGRAM. Prints nothing if that needs micromamba, and micromamba is missing.
set -eu

command -v "$1" && exit 0
prefix=$(realpath -m "$(dirname "$0")/../build/$1")
mkdir -p "$(dirname "$prefix")"
exec 9>"$prefix.lock"
flock 9
if [ ! -x "$prefix/bin/$1" ]; then
    if ! command -v micromamba >/dev/null; then
        echo "The tests that need $1 are skipped: neither $1 nor micromamba is in PATH." >&2
        exit 0
    fi
    micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$2" >&2
fi
echo "$prefix/bin/$1"
