# Checking the installation page

## Problem

The package's units had never run under systemd. The tests unpacked the package and started the program by hand, so the
page's own commands were unchecked.

## Options

| Option | Result |
|---|---|
| A container or `systemd-nspawn` | Not tried. It shares the host's kernel, so it has no reboot, no udev and no NVMe host of its own. |
| 17 guests | Not tried: too slow under software emulation. |
| One Debian guest with all 16 addresses, which is also the database host | Chosen. It runs the code blocks of the page, so the two cannot diverge. It takes 11 to 13 minutes on a busy machine, and is therefore not in `make test`. |

The guest's nodes are small, with a failure timeout of 5 s, and its bucket is the stand-in. It does not check a firewall, TLS
or a real object store.

## What had to change

The units themselves worked as written: io_uring, the memory lock limit and a raw log device are all usable under their
restrictions. These were found while turning the page into commands:

| Finding | Change |
|---|---|
| Removing the package left the nodes running and their units enabled | `prerm` stops them, and a purge disables them |
| The secrets were generated world-readable | `umask 077` |
| Mounting the disks was one sentence, without the `fstab` lines that the unit relies on | The commands are on the page |
| A `chown` of a raw log device lasts until the next boot | A udev rule |
| `journalctl` shows nothing to a user outside the groups `adm` and `systemd-journal` | `sudo` |
| The database host lost its volumes at a reboot | `discovery.conf` and `nvmf-autoconnect`, with the same timeouts |
| The package created `/var/lib/vdarray`, which nothing used | Removed |

One rolling upgrade never became healthy. We suspected a race between a drain and a restart, and could not reproduce one.
The two packages came from different commits, between which a status message had gained a field under the same protocol
version. The same two builds fail in the same way on a local array.
