#!/busybox sh
# shellcheck shell=sh
# PID 1 of the test guest. /usr is the host's and /opt holds the unpacked guest packages, both read-only.
set -e
for module in /modules/*; do /busybox insmod "$module"; done
/busybox mkdir -p /dev /etc/nvme /mnt /opt /proc /sys /tmp /usr
for name in bin lib lib64 sbin; do /busybox ln -s "usr/$name" "/$name"; done
/busybox mount -t devtmpfs none /dev
/busybox mount -t proc none /proc
/busybox mount -t sysfs none /sys
for name in usr opt; do /busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 "$name" "/$name"; done
/busybox mkdir /dev/shm
/busybox ln -s /proc/self/fd /dev/fd
/busybox ln -s /proc/mounts /etc/mtab
/busybox chmod 1777 /tmp /dev/shm
echo 'postgres:x:100:100::/tmp:/bin/sh' >/etc/passwd
echo 7b9e2a54-1c3d-4e6f-8a90-123456789abc >/etc/nvme/hostid

# Interface ethN reaches controller N. There is no default route.
/busybox ifconfig lo up
for index in 0 1; do /busybox ifconfig "eth$index" "10.0.$index.15" netmask 255.255.255.0; done

export PATH=/opt/usr/sbin:/opt/usr/lib/postgresql/15/bin:/usr/sbin:/usr/bin
export LD_LIBRARY_PATH=/opt/usr/lib/x86_64-linux-gnu:/opt/lib/x86_64-linux-gnu
# The port discards input while it is closed.
exec </dev/ttyS1 >/dev/ttyS1 2>&1
/busybox stty raw -echo
echo ready
exec /usr/bin/dash /dev/ttyS1
