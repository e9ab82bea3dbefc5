#include "controller/control_plane/snapshot_name_reuse.h"

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {
namespace {

constexpr Duration kCopyTimeout = 2s;

}  // namespace

SnapshotNameReuse::SnapshotNameReuse(const Executor& executor, CatalogService& catalog)
    : executor_(executor), catalog_(catalog) {
    for (const Snapshot& snapshot : catalog.get_snapshot()->snapshots.get_entries()) record_name(snapshot.name);
}

bool SnapshotNameReuse::record_name(const std::string& name) {
    const size_t index = compute_crc32c(get_text_bytes(name)) % name_hashes_.size();
    const bool is_known = name_hashes_[index];
    name_hashes_.set(index);
    return is_known;
}

SnapshotNameReuse::CopyWait SnapshotNameReuse::record_request(const Snapshot& snapshot) {
    // The other snapshots have their time in their name.
    if (snapshot.state != SnapshotState::kPending || snapshot.is_scheduled || !record_name(snapshot.name)) return {};
    return {catalog_.get_log()->get_root().revision, executor_.get_time() + kCopyTimeout};
}

bool SnapshotNameReuse::is_wait_over(const CopyWait& wait) {
    const uint64_t copied_revision = catalog_.get_log()->get_backup().get_copied_revision();
    if (copied_revision >= wait.revision) return true;
    if (executor_.get_time() >= wait.deadline) timed_out_revision_ = copied_revision;
    return timed_out_revision_ == copied_revision;
}

}  // namespace vdarray
