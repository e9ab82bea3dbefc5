#include "segment/segment_storage.h"

#include <map>

#include <absl/container/btree_map.h>

#include "io/object_listing.h"
#include "io/retry.h"
#include "segment/segment_verifier.h"
#include "segment/segment_writer.h"
#include "segment/strip_reader.h"

namespace vdarray {
namespace {

// More would delay the replies to appends behind it.
constexpr uint64_t kMaxSharedLinkReadSize = 33 * kKiB;

class StripedSegmentStorage final : public SegmentStorage {
public:
    StripedSegmentStorage(const Runtime& runtime, const Config& config, TrafficClass traffic_class,
                          const DriveLinks* shared_links)
        : runtime_(runtime),
          config_(config),
          traffic_class_(traffic_class),
          reader_(runtime, links_, traffic_class),
          shared_link_reader_(runtime, links_, traffic_class, shared_links) {
        if (traffic_class == TrafficClass::kBulk) writer_.emplace(runtime, config);
        add_links(config.drives.size());
        if (runtime.directory == nullptr) return;
        // The control thread posts this before the catalog that lets segments use the new drives.
        subscription_ = runtime.directory->subscribe(runtime.executor,
                                                     [this] { add_links(runtime_.directory->get_drive_count()); });
    }

    Task<> write_segment(ShardAddress shard, SegmentId segment, SegmentData data) override {
        connect_drive_group(shard.get_drive_groups(segment).back());
        return get_writer().write_segment(shard.get_strip_keys(segment), std::move(data));
    }

    Task<bool> write_or_store_segment(ShardAddress shard, SegmentId segment, SegmentData data) override {
        connect_drive_group(shard.get_drive_groups(segment).back());
        return get_writer().write_or_store_segment(shard.get_strip_keys(segment), std::move(data));
    }

    LocalSegments& get_local_segments() override { return get_writer().get_local_segments(); }

    Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) override {
        const SegmentKeys keys = shard.get_strip_keys(read.segment);
        if (!connect_drive_group(shard.get_drive_groups(read.segment).back()))
            return reject_read(keys[read.strip_index]);
        const bool is_shared = get_total_length(read.ranges) <= kMaxSharedLinkReadSize &&
                               shared_link_reader_.can_use_shared_link(keys[read.strip_index].drive);
        return (is_shared ? shared_link_reader_ : reader_).read_strip(keys, shard.lineage, std::move(read));
    }

    Task<std::vector<SegmentId>> delete_segments(ShardAddress shard, std::vector<SegmentId> segments,
                                                 int max_attempt_count) override {
        std::map<size_t, std::vector<StripKey>> keys_by_drive_group;
        for (const SegmentId& segment : segments) {
            // A forced takeover can accept a catalog that predates an expansion.
            if (!connect_drive_group(shard.get_drive_groups(segment).back())) continue;
            for (const StripKey& key : shard.get_strip_keys(segment))
                keys_by_drive_group[key.drive / kDriveGroupSize].push_back(key);
        }
        SegmentWriter::Deletion deletion{max_attempt_count, runtime_.get_bucket_generation()};
        std::vector<Task<>> deletions;
        deletions.reserve(keys_by_drive_group.size());
        for (auto& [drive_group, keys] : keys_by_drive_group) {
            deletions.push_back(get_writer().delete_drive_group_strips(std::move(keys), deletion));
        }
        co_await await_all(std::move(deletions));
        co_return std::vector(deletion.remaining_segments.begin(), deletion.remaining_segments.end());
    }

    Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress shard, bool needs_all_strips) override {
        StripCounts strip_counts;
        std::vector<Task<Status>> listings;
        listings.reserve(links_.size());
        for (size_t drive = 0; drive < links_.size(); ++drive) {
            listings.push_back(add_listed_segments(shard, drive, strip_counts));
        }
        for (const Status& status : co_await await_all(std::move(listings))) CO_RETURN_IF_ERROR(status);
        std::vector<ListedSegment> segments;
        for (const auto& [segment, strips] : strip_counts) {
            if (!needs_all_strips || strips.count == segment.get_width())
                segments.push_back({segment, strips.min_size});
        }
        co_return segments;
    }

    Task<Status> verify_objects(ShardAddress shard, SegmentId segment, HoldId hold_id, bool uses_drives) override {
        const SegmentKeys keys = shard.get_strip_keys(segment);
        if (!connect_drive_group(shard.get_drive_groups(segment).back()))
            co_return (co_await reject_read(keys[0])).status();
        co_return co_await verifier_.verify_objects(get_writer().get_links(), keys, hold_id, uses_drives);
    }

    std::span<const std::unique_ptr<DriveLink>> get_write_links() override { return get_writer().get_links(); }

private:
    struct ListedStrips {
        size_t count = 0;
        uint64_t min_size = UINT64_MAX;
    };
    using StripCounts = absl::btree_map<SegmentId, ListedStrips>;

    void add_links(size_t drive_count) {
        for (size_t drive = links_.size(); drive < drive_count; ++drive) {
            links_.push_back(std::make_unique<DriveLink>(runtime_, config_, drive, traffic_class_));
            if (writer_) writer_->add_link(std::make_unique<DriveLink>(runtime_, config_, drive, traffic_class_));
        }
    }

    // Returns false if the array has no such drive group. A running job can place a segment on a new one before this
    // thread has been notified of it.
    bool connect_drive_group(size_t drive_group) {
        if (drive_group * kDriveGroupSize >= links_.size() && runtime_.directory != nullptr) {
            add_links(runtime_.directory->get_drive_count());
        }
        return drive_group * kDriveGroupSize < links_.size();
    }

    Task<Result<Buffer>> reject_read(StripKey key) const {
        co_return make_error(StatusCode::kDataLoss, "strip {} is on drive index {}, but drive_count={}",
                             format_object_key(key), key.drive, links_.size());
    }

    SegmentWriter& get_writer() {
        ASSERT_INVARIANT(writer_.has_value(), "writes and deletions need traffic_class=kBulk");
        return *writer_;
    }

    // Ignores the keys that the array cannot have written, because their segment is on another drive group.
    Task<Status> add_listed_segments(ShardAddress shard, size_t drive, StripCounts& strip_counts) {
        std::string prefix = get_shard_prefix(shard.array_id, drive, shard.shard);
        for (ObjectPager pager(runtime_.object_store, std::move(prefix)); !pager.is_finished();) {
            // A shard's listing has hundreds of pages, so it would often fail if no page were retried.
            constexpr int kMaxAttemptCount = 6;  // The caller repeats a failed listing.
            const auto page =
                co_await retry_request(runtime_.random, [&] { return pager.read_next_page(); }, kMaxAttemptCount);
            CO_RETURN_IF_ERROR(page.status());
            for (const FileEntry& object : *page) {
                const std::optional<StripKey> key = parse_object_key(object.name);
                if (!key || !shard.has_strip_on_drive(key->segment, drive)) continue;
                ListedStrips& strips = strip_counts[key->segment];
                strips = {strips.count + 1, std::min(strips.min_size, object.size)};
            }
        }
        co_return Status();
    }

    Runtime runtime_;
    const Config& config_;
    const TrafficClass traffic_class_;
    DriveLinks links_;
    StripReader reader_;
    StripReader shared_link_reader_;
    std::optional<SegmentWriter> writer_;
    SegmentVerifier verifier_{runtime_};
    NodeDirectory::Subscription subscription_;
};

}  // namespace

std::unique_ptr<SegmentStorage> make_segment_storage(const Runtime& runtime, const Config& config,
                                                     TrafficClass traffic_class, const DriveLinks* shared_links) {
    return std::make_unique<StripedSegmentStorage>(runtime, config, traffic_class, shared_links);
}

}  // namespace vdarray
