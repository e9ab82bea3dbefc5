#!/bin/sh
# Usage: run_demo.sh VDARRAY DIRECTORY
# Starts a dev array, writes its volume "demo" through one controller and reads it back through the other.
set -eu

vdarray=$1
directory=$2
sample=$(mktemp)
trap 'rm -f "$sample"' EXIT

"$vdarray" cluster up --directory "$directory" >/dev/null
if ! "$vdarray" volume list --directory "$directory" | grep -q '^demo '; then
    "$vdarray" volume create demo --size 64MiB --directory "$directory" >/dev/null
fi
get_ports() { sed -n "s/.*\"$1\": \([0-9]*\).*/\1/p" "$directory/cluster.json"; }
first_uri="nbd://127.0.0.1:$(get_ports nbd_port | head -n 1)/demo"
second_uri="nbd://127.0.0.1:$(get_ports nbd_port | tail -n 1)/demo"

head -c 64M /dev/urandom >"$sample"
nbdcopy "$sample" "$first_uri"
nbdcopy "$second_uri" - | cmp --bytes=64M "$sample" -

"$vdarray" status --directory "$directory"
cat <<EOF

Wrote 64 MiB through controller-0 and read the same data through controller-1.

Volume     $first_uri
           $second_uri
Dashboard  http://127.0.0.1:$(get_ports admin_port | head -n 1)/  (token: $directory/admin.token)
Stop       $vdarray cluster down --directory $directory
EOF
