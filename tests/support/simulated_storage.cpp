#include "support/simulated_storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

namespace vdarray {
namespace {

Buffer copy_with_flipped_bit(const Buffer& original, size_t byte_offset, SimulationRandom& random) {
    Buffer copy = Buffer::copy_from(original.get_span());
    copy.data()[byte_offset] ^= 1U << random.generate_below(8);
    return copy;
}

Result<Buffer> read_ranges(const std::map<std::string, Buffer>& entries, const std::string& name,
                           std::span<const ByteRange> ranges) {
    const auto entry = entries.find(name);
    if (entry == entries.end()) return make_error(StatusCode::kNotFound, "{} does not exist", name);
    size_t total_size = 0;
    for (const ByteRange& range : ranges) {
        if (uint64_t{range.offset} + range.length > entry->second.size()) {
            return make_error(StatusCode::kOutOfRange, "offset={} length={} exceeds size={} of {}", range.offset,
                              range.length, entry->second.size(), name);
        }
        total_size += range.length;
    }
    Buffer result = Buffer::allocate(total_size);
    uint8_t* output = result.data();
    for (const ByteRange& range : ranges)
        output = std::copy_n(entry->second.data() + range.offset, range.length, output);
    return result;
}

}  // namespace

Duration SimulatedTransferQueue::reserve_bandwidth(size_t size, uint64_t bandwidth) {
    if (bandwidth == 0) return 0ns;
    const Duration now = scheduler_.get_elapsed_time();
    end_time_ = std::max(end_time_, now) + Duration(1s) * size / bandwidth;
    return end_time_ - now;
}

class SimulatedDevice::Handle final : public Disk {
public:
    Handle(SimulatedDevice& device, SimulatedExecutor& executor) : device_(device), executor_(executor) {}

    uint64_t get_size() const override { return device_.size_; }
    DiskProperties get_properties() const override {
        return {device_.contents.empty(), device_.lock_id, device_.disk_id};
    }
    Future<Status> write_and_sync(uint64_t offset, Buffer data) override {
        check_range(offset, data.size());
        const uint64_t write_id = device_.write_count_++;
        device_.pending_writes_.emplace(write_id, PendingWrite{&executor_, offset, Buffer::copy_from(data.get_span())});
        return run_operation([&device = device_, write_id] { return device.complete_write(write_id); },
                             device_.transfers_.reserve_bandwidth(data.size(), device_.write_bandwidth));
    }
    Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
        check_range(offset, length);
        return run_operation([&device = device_, offset, length]() -> Result<Buffer> {
            RETURN_IF_ERROR(device.read_error);
            return device.read_bytes(offset, length);
        });
    }

private:
    void check_range(uint64_t offset, size_t length) const {
        executor_.check_thread();
        ASSERT_INVARIANT(offset % kBlockSize == 0 && length % kBlockSize == 0 && offset + length <= device_.size_,
                         "offset={} length={} device_size={}", offset, length, device_.size_);
    }
    template <typename Operation>
    Future<std::invoke_result_t<Operation>> run_operation(Operation operation, Duration delay = 0ns) {
        return executor_.run_operation(delay + device_.latency.generate_latency(device_.scheduler_.get_random()),
                                       operation);
    }

    SimulatedDevice& device_;
    SimulatedExecutor& executor_;
};

std::unique_ptr<Disk> SimulatedDevice::open(SimulatedExecutor& executor) {
    return std::make_unique<Handle>(*this, executor);
}

Status SimulatedDevice::complete_write(uint64_t write_id) {
    const auto entry = pending_writes_.extract(write_id);
    if (entry.empty()) return make_error(StatusCode::kAborted, "the writer crashed");
    if (write_error.ok()) {
        store_write(entry.mapped());
    } else {
        tear_write(entry.mapped());
    }
    return write_error;
}

void SimulatedDevice::store_write(const PendingWrite& write) {
    for (size_t offset = 0; offset < write.data.size(); offset += kBlockSize) {
        contents[(write.offset + offset) / kBlockSize] = write.data.get_slice(offset, kBlockSize);
    }
}

void SimulatedDevice::tear_write(const PendingWrite& write) {
    SimulationRandom& random = scheduler_.get_random();
    const double keep_probability = random.choose_from({0.0, 0.5, 0.9, 1.0});
    const Buffer merged = read_bytes(write.offset, write.data.size());
    for (size_t offset = 0; offset < merged.size(); offset += kSectorSize) {
        if (random.generate_bool(keep_probability)) {
            std::memcpy(merged.data() + offset, write.data.data() + offset, kSectorSize);
        }
    }
    store_write({write.executor, write.offset, merged});
}

void SimulatedDevice::tear_abandoned_writes() {
    std::erase_if(pending_writes_, [&](const auto& entry) {
        if (!entry.second.executor->is_stopped()) return false;
        tear_write(entry.second);
        return true;
    });
}

Buffer SimulatedDevice::read_bytes(uint64_t offset, size_t length) const {
    Buffer result = Buffer::allocate_zeroed(length);
    const auto end = contents.lower_bound((offset + length) / kBlockSize);
    for (auto block = contents.lower_bound(offset / kBlockSize); block != end; ++block) {
        std::memcpy(result.data() + (block->first * kBlockSize - offset), block->second.data(), kBlockSize);
    }
    return result;
}

void SimulatedDevice::flip_bit(uint64_t byte_offset) {
    const uint64_t block_index = byte_offset / kBlockSize;
    const Buffer block = read_bytes(block_index * kBlockSize, kBlockSize);
    contents[block_index] = copy_with_flipped_bit(block, byte_offset % kBlockSize, scheduler_.get_random());
}

void SimulatedDevice::flip_random_bit() {
    if (contents.empty()) return;
    SimulationRandom& random = scheduler_.get_random();
    const auto block = std::next(contents.begin(), static_cast<ptrdiff_t>(random.generate_below(contents.size())));
    // Headers are at the start of blocks, and padding is at the end.
    flip_bit(block->first * kBlockSize + random.generate_below(random.choose_from<uint32_t>({128, kBlockSize})));
}

class SimulatedDirectory::Handle final : public LocalDisk {
public:
    Handle(SimulatedDirectory& directory, SimulatedExecutor& executor) : directory_(directory), executor_(executor) {}

    void set_owner(ArrayId /*array_id*/, uint16_t /*drive*/) override {}
    Future<Status> write_strip(StripKey key, Buffer data) override {
        const auto write_file = [key, name = format_file_name(key), data](SimulatedDirectory& directory) {
            uint64_t used_size = data.size();
            if (directory.capacity != UINT64_MAX) {
                for (const auto& [other_name, file] : directory.files)
                    used_size += other_name == name ? 0 : file.size();
            }
            if (used_size > directory.capacity) return make_error(StatusCode::kResourceExhausted, "the disk is full");
            directory.files[name] = data;
            directory.recent_strips_.push_back(key);
            if (directory.recent_strips_.size() > kMaxRecentStripCount) directory.recent_strips_.pop_front();
            return Status();
        };
        return run_operation<Status>(write_file,
                                     directory_.transfers_.reserve_bandwidth(data.size(), directory_.write_bandwidth));
    }
    Future<Result<Buffer>> read_strip(StripKey key, std::vector<ByteRange> ranges) override {
        return run_operation<Result<Buffer>>([name = format_file_name(key), ranges](SimulatedDirectory& directory) {
            return read_ranges(directory.files, name, ranges);
        });
    }
    Future<Status> remove_strip(StripKey key) override {
        return run_operation<Status>([name = format_file_name(key)](SimulatedDirectory& directory) {
            const auto file = directory.files.extract(name);
            if (file && directory.on_removal) directory.on_removal(name, file.mapped());
            return Status();
        });
    }
    std::vector<StripKey> list_recent_strips() const override {
        return {directory_.recent_strips_.begin(), directory_.recent_strips_.end()};
    }
    Future<Status> erase_free_space() override {
        return run_operation<Status>([](SimulatedDirectory& /*directory*/) { return Status(); });
    }
    Future<Result<std::vector<StripEntry>>> list_strips() override {
        return run_operation<Result<std::vector<StripEntry>>>([](SimulatedDirectory& directory) {
            std::vector<StripEntry> entries;
            entries.reserve(directory.files.size());
            for (const auto& [name, file] : directory.files) {
                if (const std::optional<StripKey> key = parse_file_name(name)) entries.emplace_back(*key, file.size());
            }
            std::ranges::reverse(entries);  // The interface promises no order.
            return entries;
        });
    }

private:
    template <typename Value, typename Operation>
    Future<Value> run_operation(Operation operation, Duration delay = 0ns) {
        executor_.check_thread();
        const Duration latency = delay + directory_.latency.generate_latency(directory_.scheduler_.get_random());
        return executor_.run_operation(
            latency, [&directory = directory_, &executor = executor_, operation = std::move(operation)]() -> Value {
                if (executor.is_stopped()) return make_error(StatusCode::kAborted, "the caller crashed");
                RETURN_IF_ERROR(directory.error);
                return operation(directory);
            });
    }

    SimulatedDirectory& directory_;
    SimulatedExecutor& executor_;
};

std::unique_ptr<LocalDisk> SimulatedDirectory::open(SimulatedExecutor& executor) {
    return std::make_unique<Handle>(*this, executor);
}

void SimulatedDirectory::damage_files(double probability) {
    SimulationRandom& random = scheduler_.get_random();
    std::erase_if(files, [&](const auto&) { return random.generate_bool(probability / 3); });
    for (auto& [name, file] : files) {
        if (file.empty() || !random.generate_bool(probability * 2 / (3 - probability))) continue;
        const size_t offset = random.generate_below(file.size());
        file = random.generate_bool(0.5) ? file.get_slice(0, offset) : copy_with_flipped_bit(file, offset, random);
    }
}

class SimulatedBucket::Handle final : public ObjectStore {
public:
    Handle(SimulatedBucket& bucket, SimulatedExecutor& executor, std::string host)
        : bucket_(bucket), executor_(executor), host_(std::move(host)) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        ASSERT_INVARIANT(has_array_key_characters(key), "key={} has a character outside [a-z0-9/_-]", key);
        const auto store_object = [&bucket = bucket_, objects = get_objects(), key, data] {
            if (bucket.faults.is_full) return make_error(StatusCode::kFailedPrecondition, "the quota is exceeded");
            if (bucket.on_change && objects.get() == &bucket.objects) bucket.on_change(key, &data);
            (*objects)[key] = data;
            bucket.archived_keys.erase(key);
            return Status();
        };
        const uint64_t bandwidth = parse_object_key(key) ? bucket_.strip_upload_bandwidth : 0;
        const Duration delay = key.find("/tokens/") != std::string::npos ? bucket_.beacon_upload_delay : 0s;
        return run_request<Status>("PUT", key, store_object,
                                   delay + bucket_.transfers_.reserve_bandwidth(data.size(), bandwidth));
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return run_request<Result<Buffer>>(
            "GET", key, [objects = get_objects(), &faults = bucket_.faults, key, range]() -> Result<Buffer> {
                if (key == faults.unreadable_key) return make_error(StatusCode::kPermissionDenied, "injected refusal");
                if (!range && objects->contains(key)) return objects->at(key);
                return read_ranges(*objects, key, std::array{range.value_or(ByteRange{})});
            });
    }
    Future<Status> delete_object(std::string key) override {
        return run_request<Status>("DELETE", key, [&bucket = bucket_, objects = get_objects(), key] {
            if (bucket.on_change && objects.get() == &bucket.objects) bucket.on_change(key, nullptr);
            objects->erase(key);
            return Status();
        });
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return run_request<Result<ObjectListing>>(
            "LIST", prefix, [&bucket = bucket_, objects = get_objects(), prefix, start_after] {
                ObjectListing listing;
                auto entry = start_after < prefix ? objects->lower_bound(prefix) : objects->upper_bound(start_after);
                for (; entry != objects->end() && entry->first.starts_with(prefix); ++entry) {
                    listing.is_truncated = listing.objects.size() == bucket.page_size;
                    if (listing.is_truncated) break;
                    listing.objects.push_back(
                        {entry->first, entry->second.size(), bucket.archived_keys.contains(entry->first)});
                }
                return listing;
            });
    }

private:
    std::shared_ptr<Objects> get_objects() const {
        const auto other = bucket_.other_buckets.find(host_);
        if (other != bucket_.other_buckets.end()) return other->second;
        return {std::shared_ptr<void>(), &bucket_.objects};
    }

    std::optional<RequestFault::Kind> take_request_fault(std::string_view method, const std::string& key) {
        const auto fault = std::ranges::find_if(bucket_.request_faults, [&](const RequestFault& candidate) {
            return get_name(candidate.operation) == method && key.find(candidate.key_substring) != std::string::npos;
        });
        if (fault == bucket_.request_faults.end()) return std::nullopt;
        const RequestFault::Kind kind = fault->kind;
        bucket_.request_faults.erase(fault);
        constexpr std::array kNames = {"hang", "hang after effect", "not found", "short object", "wrong bytes"};
        spdlog::warn("injecting into {} {}: {}", method, key, kNames.at(static_cast<size_t>(kind)));
        return kind;
    }

    template <typename Value, typename Operation>
    Future<Value> run_faulty_request(RequestFault::Kind kind, Duration latency, Operation operation) {
        using enum RequestFault::Kind;
        if (kind == kHangAfterEffect) bucket_.scheduler_.schedule(latency, [operation] { std::ignore = operation(); });
        if (kind == kHang || kind == kHangAfterEffect) {
            latency = bucket_.hang_duration;
            bucket_.last_hang_end_time = bucket_.scheduler_.get_elapsed_time() + latency;
        }
        return executor_.run_operation(latency, [kind, operation = std::move(operation)]() -> Value {
            if (kind == kNotFound) return make_error(StatusCode::kNotFound, "injected NoSuchKey");
            if (kind == kShortObject) return make_error(StatusCode::kOutOfRange, "injected InvalidRange");
            if (kind != kWrongBytes) return make_error(StatusCode::kUnavailable, "injected request timeout");
            Value result = operation();
            if constexpr (std::is_same_v<Value, Result<Buffer>>) {
                if (result.ok()) return Buffer::copy_from(std::vector<uint8_t>(result->size(), '<'));
            }
            return result;
        });
    }

    template <typename Value, typename Operation>
    Future<Value> run_request(std::string_view method, const std::string& key, Operation operation,
                              Duration transfer_time = 0ns) {
        executor_.check_thread();
        if (bucket_.on_request) bucket_.on_request(method, key);
        SimulationRandom& random = bucket_.scheduler_.get_random();
        const Faults& faults = bucket_.faults;
        const Duration latency = transfer_time + bucket_.latency.generate_latency(random);
        const auto fail = [&](Duration delay, Status error) {
            return executor_.run_operation(delay, [error]() -> Value { return error; });
        };
        const Status unavailable = make_error(StatusCode::kUnavailable, "injected object store failure");
        if (faults.is_unreachable) return fail(bucket_.timeout, unavailable);
        for (const Denial& denial : faults.denials) {
            if ((!denial.host.empty() && denial.host != host_) || !key.starts_with(denial.prefix)) continue;
            if (denial.operation && get_name(*denial.operation) != method) continue;
            if (denial.is_silent) return fail(bucket_.timeout, unavailable);
            return fail(latency, make_error(StatusCode::kPermissionDenied, "{} {}: injected denial", method, key));
        }
        if (!faults.error.ok()) return fail(latency, faults.error);
        if (const std::optional<RequestFault::Kind> kind = take_request_fault(method, key)) {
            return run_faulty_request<Value>(*kind, latency, std::move(operation));
        }
        if (random.generate_bool(faults.error_probability)) return fail(latency, unavailable);
        const bool is_late = random.generate_bool(faults.late_effect_probability);
        if (is_late || random.generate_bool(faults.lost_reply_probability)) {
            const Duration delay =
                is_late ? random.generate_duration(latency, latency + bucket_.max_effect_delay) : latency;
            bucket_.scheduler_.schedule(delay, [operation = std::move(operation)] { std::ignore = operation(); });
            return fail(is_late ? latency : bucket_.timeout, unavailable);
        }
        return executor_.run_operation(latency, [operation = std::move(operation)]() -> Value { return operation(); });
    }

    SimulatedBucket& bucket_;
    SimulatedExecutor& executor_;
    std::string host_;
};

std::unique_ptr<ObjectStore> SimulatedBucket::open(SimulatedExecutor& executor, std::string host) {
    return std::make_unique<Handle>(*this, executor, std::move(host));
}

}  // namespace vdarray
