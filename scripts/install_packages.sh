#!/bin/sh
# Usage: install_packages.sh LIST...
# Installs the missing Debian packages of scripts/packages/LIST.txt and, for the list `test`, MinIO and Nomad.
set -eu

missing_packages=""
for list in "$@"; do
    while read -r package; do
        if ! dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null | grep -qx installed; then
            missing_packages="$missing_packages $package"
        fi
    done <"$(dirname "$0")/packages/$list.txt"
    if [ "$list" = test ]; then
        "$(dirname "$0")/install_conda_program.sh" minio minio-server >/dev/null
        "$(dirname "$0")/install_conda_program.sh" nomad nomad >/dev/null
    fi
done
[ -n "$missing_packages" ] || exit 0

if ! command -v apt-get >/dev/null; then
    echo "apt-get is missing. Install the equivalents of these Debian 12 packages, then run make with" \
        "INSTALL_PACKAGES=::$missing_packages" >&2
    exit 1
fi

run_apt_get() {
    set -- env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300 "$@"
    if [ "$(id -u)" -eq 0 ]; then "$@"; else sudo "$@"; fi
}

echo "Installing:$missing_packages"
run_apt_get update
# shellcheck disable=SC2086 # One argument per package.
run_apt_get install --yes --no-install-recommends $missing_packages
