# Shared and ephemeral log devices

Found by the project's own documents. Both are fixed in part.

## Two machines on one block device

`flock` and `O_EXCL` bind one kernel, so a second machine recovered the log and wrote to it beside the first.

A drive on a block device now rewrites its superblock every second, with an id of its kernel's boot and the device. A drive
that finds another id watches the superblock for 3 s, and exits without a write if it changes. A running drive exits when it
reads a superblock that it did not write.

That first fix left two cases, in which both machines wrote for up to a second:

| Case | Fix |
|---|---|
| Both start together | Each stores its id, waits 1 s and reads it back, before recovery writes anything. The winner renews its id during recovery too. |
| The first is paused | Its bytes are those of a machine that has lost power, so the second must start. But a write now waits unless the drive has read its own id in the last 3 s, so the first exits without one. |

This costs 4 s at the first start after a boot.

**Not fixable without a reservation in the device.** A VM whose clock stops with it, or that is paused between the check and the
write, executes the same instructions with the same inputs as one that was never paused. In one run it reads its id and writes. In the
other it reads its id, is paused while a second machine opens the device, and writes. Only the device could refuse that write.
`IOC_PR_REGISTER` on a loop device gave `EOPNOTSUPP`, so reservations could not be tested, and were not built.

**The part that could be fixed.** Such a VM wrote for a second, and could overwrite its successor's roots, promises and superblock. A drive
now reads its id before each write of metadata, and 10 ms after any write. It therefore exits after about 10 ms of appends, and changes no
metadata unless the pause fell between that check and its write. The result is one damaged log device, which the failure budget covers.
On a block device this costs two reads before each root or promise, and up to 200 reads/s under load. Appends do not wait for them.

Tests: `LogRecoveryTest.RefusesABlockDeviceThatAnotherMachineUses`, `StopsWhenAnotherProcessWritesTheSuperblock` and those that start
with `Machine`, on a simulated device. `MachineWithAFrozenClockWritesToABlockDeviceThatAnotherHasOpened` expects the remaining failure.

## Ephemeral cloud disks

A drive now refuses a log device that is, or is built on, a disk with the model name of an AWS, Azure or Google Cloud local
SSD, unless `log.allow_volatile_device` is set. An ephemeral disk with the model name of a durable one answers every request
as the durable one does until the VM is moved, so it cannot be recognized.

Test: `StorageTest.EphemeralDiskIsRecognizedThroughPartitionsAndMappedDevices`, on an imitation of sysfs. No cloud VM was tried.

## A later attempt with NVMe reservations

Two Linux guests shared a volume of a local array, which has reservations. Each ran what a drive would run after it has claimed the
superblock: register, clear, register, and reserve as Write Exclusive.

| Step | Result |
|---|---|
| Linux 6.12, as an unprivileged user like the drive's | The reservation succeeds, and the first guest's next write fails. |
| Linux 6.1, as that user | Each ioctl gives `EPERM`. |
| The holder loses power, and that user on 6.1 opens the device | It can neither clear the reservation nor write. `blkdiscard` fails for root too. |

**Not built into the drive.** It would fence the paused VM on a whole shared disk under a recent kernel. But a reservation outlives a crash,
so a moved device could not be wiped, or used by a drive on 6.1, until someone clears it by hand. Moving a device is ordinary, and
the hazard needs a frozen VM on a shared device, and costs one drive of the failure budget.

No layout avoids the need: the paused VM can write to any block that it was about to write, at any later time. Its successor would have to give those blocks
up for good at each change of machine.
