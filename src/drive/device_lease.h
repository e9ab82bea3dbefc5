// Keeps two machines from writing to one block device, which no lock of their kernels can do.
#pragma once

#include "drive/mirrored_value.h"

namespace vdarray {

// The holder rewrites the superblock, with its `lock_id`, every second. The disk delays every write unless the holder
// has recently read that id, so a machine that resumes from a pause notices a successor before it writes.
// Its clock can have stopped with it, so it also reads the id before each write of metadata, and soon after any other.
class DeviceLease {
public:
    DeviceLease(Executor& executor, FailStopDisk& disk, MirroredValue& stored_superblock)
        : disk_(disk), stored_superblock_(stored_superblock), scope_(executor) {}

    // Stores `superblock` with the disk's `lock_id`, unless another machine uses the device. Does nothing for a file.
    Task<Status> acquire(Superblock& superblock);

private:
    struct Stamp {
        MirroredValue::Generation generation = 0;
        uint64_t lock_id = 0;  // 0 without an intact superblock.

        bool operator==(const Stamp&) const = default;
    };

    Task<Stamp> read_stamp();
    Task<Status> extend_write_deadline();
    Task<> run_renewals();
    Task<> run_checks_after_writes();

    FailStopDisk& disk_;
    MirroredValue& stored_superblock_;
    TaskScope scope_;
};

Status make_other_writer_error();

}  // namespace vdarray
