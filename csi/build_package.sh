#!/bin/sh
# Usage: build_package.sh OUTPUT_DIRECTORY
# Builds vdarray-csi_VERSION_all.deb.
set -eu
umask 022

mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")"
version=$(sed -n 's/^project(vdarray VERSION \([^ ]*\).*/\1/p' ../CMakeLists.txt)
root=$(mktemp --directory)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"
mkdir -p "$root/DEBIAN" "$root/usr/bin" "$root/usr/share/doc/vdarray-csi"

install -D --mode=644 --target-directory="$root/usr/share/vdarray-csi/vdarray_csi" vdarray_csi/*.py
protoc --python_out="$root/usr/share/vdarray-csi" vdarray_csi/messages.proto
cp ../LICENSE ../docs/csi.md "$root/usr/share/doc/vdarray-csi"
install_template() {
    mkdir -p "$(dirname "$2")"
    sed "s/@VERSION@/$version/" "$1" >"$2"
}
install_template control.in "$root/DEBIAN/control"
install_template vdarray-csi.in "$root/usr/bin/vdarray-csi"
chmod 755 "$root/usr/bin/vdarray-csi"
for path in Dockerfile kubernetes/*.yaml; do install_template "$path" "$root/usr/share/vdarray-csi/$path"; done
dpkg-deb --root-owner-group --build "$root" "$output_directory"
