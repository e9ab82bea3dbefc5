# Shared and ephemeral log devices

Found by the project's own documents. Both are fixed in part.

## Two machines on one block device

`flock` and `O_EXCL` bind one kernel, so a second machine recovered the log and wrote to it beside the first.

A drive on a block device now rewrites its superblock every second, with an id of its kernel's boot and the device. A drive
that finds another id watches the superblock for 3 s, and exits without a write if it changes. A running drive exits when it
reads a superblock that it did not write. This costs 3 s at the first start after a boot.

A first machine that is paused for those 3 s leaves the same bytes as one that has lost power, and the second must start
after a power loss. When the first resumes, both can write until one reads the other's superblock. Only a reservation in the
device could prevent that. Two machines that start at the same moment are also noticed only afterwards.

Tests: `LogRecoveryTest.RefusesABlockDeviceThatAnotherMachineUses` and `StopsWhenAnotherProcessWritesTheSuperblock`, on a
simulated device. No real shared device was tried.

## Ephemeral cloud disks

A drive now refuses a log device that is, or is built on, a disk with the model name of an AWS, Azure or Google Cloud local
SSD, unless `log.allow_volatile_device` is set. An ephemeral disk with the model name of a durable one answers every request
as the durable one does until the VM is moved, so it cannot be recognized.

Test: `StorageTest.EphemeralDiskIsRecognizedThroughPartitionsAndMappedDevices`, on an imitation of sysfs. No cloud VM was tried.
