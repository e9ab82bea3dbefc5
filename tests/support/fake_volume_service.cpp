#include "support/fake_volume_service.h"

#include "controller/piece.h"
#include "encryption/data_keys.h"
#include "io/async.h"

namespace vdarray {
namespace {

constexpr Duration kCatalogLatency = 1ms;

}  // namespace

class FakeVolumeService final : public VolumeService {
public:
    FakeVolumeService(FakeArray& array, size_t worker_index)
        : cached_catalog(array.catalog_), array_(array), worker_index_(worker_index) {}

    void submit(IoRequest request, Callback<IoResult> on_complete) override {
        ++array_.request_counts[worker_index_];
        FakeArray::Submission submission{worker_index_, std::move(request), std::move(on_complete)};
        if (!array_.is_pausing_requests) return array_.execute_submission(std::move(submission));
        array_.paused_submissions.push_back(std::move(submission));
    }
    void cancel_requests(ShardId /*shard*/, ConnectionId connection) override {
        array_.cancelled_connections.push_back(connection);
    }
    void exempt_waiting_requests(ShardId /*shard*/, VolumeId volume) override {
        array_.exempted_volumes.push_back(volume);
    }
    void finish_proof(const ProofRequest& request, bool is_proven) override { array_.finish_proof(request, is_proven); }
    Task<Result<CatalogSnapshot>> read_catalog() override {
        co_await sleep_for(kCatalogLatency);
        if (!array_.is_catalog_available) co_return absl::UnavailableError("injected");
        co_return array_.catalog_;
    }
    Task<Result<CatalogSnapshot>> read_committed_catalog() override { return read_catalog(); }
    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) override {
        CO_RETURN_IF_ERROR((co_await read_catalog()).status());
        if (!array_.injected_update_status.ok()) {
            Catalog edited = *array_.catalog_;
            if (update(edited).ok() && encode(edited) == encode(*array_.catalog_)) co_return array_.catalog_;
        }
        const Status status =
            array_.injected_update_status.ok() ? array_.edit_catalog(update) : array_.injected_update_status;
        array_.failed_update_count += !status.ok();
        CO_RETURN_IF_ERROR(status);
        co_return array_.catalog_;
    }
    const CatalogSnapshot& get_cached_catalog() const override { return cached_catalog; }
    Epoch get_view() const override { return Epoch::make(2, 0, 0); }
    size_t get_home_worker(ShardId shard) const override {
        return (shard + array_.home_worker_offset) % array_.runtimes_.size();
    }
    bool is_shard_local(ShardId shard) const override { return (array_.local_shard_mask >> shard & 1) != 0; }
    Task<uint64_t> get_allocated_size(ShardId /*shard*/, VolumeId /*volume*/) override {
        if (array_.allocated_size_delay > 0s) co_await sleep_for(array_.allocated_size_delay);
        co_return 0;
    }
    Attachment attach_volume(VolumeId volume) override {
        return std::shared_ptr<int>(&++array_.attachment_counts[volume], [](int* count) { --*count; });
    }

    CatalogSnapshot cached_catalog;

private:
    FakeArray& array_;
    const size_t worker_index_;
};

FakeArray::FakeArray(const std::vector<Runtime>& runtimes)
    : request_counts(runtimes.size()),
      runtimes_(runtimes),
      catalog_(std::make_shared<Catalog>(Catalog{.array_id = 0xa11a7, .version = 1, .shard_count = kShardCount})) {
    for (size_t index = 0; index < runtimes.size(); ++index) {
        services_.push_back(std::make_unique<FakeVolumeService>(*this, index));
    }
}

FakeArray::~FakeArray() = default;

void FakeArray::start_frontend(const FrontendFactory& factory, const Config& config, ControllerIndex controller) {
    static const KeyRing data_keys;
    FrontendOptions options{config, controller, data_keys};
    traffic_meters.resize(runtimes_.size());
    for (size_t index = 0; index < runtimes_.size(); ++index) {
        options.workers.push_back({runtimes_[index], *services_[index], traffic_meters[index]});
    }
    frontend_ = factory(options);
    post_to_workers([](Frontend& frontend, size_t index) {
        ASSERT_INVARIANT(frontend.open_ports(index).ok(), "worker {} cannot open its ports", index);
    });
}

void FakeArray::post_to_workers(const std::function<void(Frontend&, size_t)>& function) {
    for (size_t index = 0; index < runtimes_.size(); ++index) {
        runtimes_[index].executor.post([this, function, index] { function(*frontend_, index); });
    }
}

void FakeArray::notify_topology_change() {
    post_to_workers([this](Frontend& frontend, size_t index) {
        services_[index]->cached_catalog = catalog_;
        frontend.on_topology_change(index);
    });
}

Status FakeArray::edit_catalog(const CatalogUpdate& update) {
    auto catalog = std::make_shared<Catalog>(*catalog_);
    RETURN_IF_ERROR(update(*catalog));
    ++catalog->version;
    catalog_ = std::move(catalog);
    return {};
}

VolumeId FakeArray::add_volume(const std::string& name, uint64_t size_bytes, ShardId shard) {
    const VolumeId id = catalog_->next_volume_id;
    edit_catalog([&](Catalog& catalog) {
        catalog.volumes[catalog.next_volume_id++] = {.id = id, .name = name, .size_bytes = size_bytes, .shard = shard};
        return Status();
    }).IgnoreError();
    notify_topology_change();
    return id;
}

void FakeArray::resume_requests() {
    is_pausing_requests = false;
    for (Submission& submission : std::exchange(paused_submissions, {})) execute_submission(std::move(submission));
}

void FakeArray::execute_submission(Submission submission) {
    if (needs_proof(submission.request)) {
        const IoRequest& request = (unproven_submissions_[++last_proof_number_] = std::move(submission)).request;
        return request.prover->request_proof({.connection = request.connection, .number = last_proof_number_});
    }
    runtimes_[submission.worker_index].executor.post(
        [on_complete = std::move(submission.on_complete), result = execute_request(submission.request)]() mutable {
            on_complete(std::move(result));
        });
}

IoResult FakeArray::execute_request(const IoRequest& request) {
    if (request.operation == IoOperation::kEnforceCatalog) return {};
    const Volume* volume = catalog_->find_volume(request.volume);
    if (volume == nullptr) return {IoStatus::kNoVolume};
    ASSERT_INVARIANT(request.shard == volume->shard && request.length > 0 && request.offset < volume->size_bytes &&
                         request.length <= volume->size_bytes - request.offset &&
                         (request.offset | request.length) % kSectorSize == 0 &&
                         request.data.size() == (request.operation == IoOperation::kWrite ? request.length : 0),
                     "invalid request: offset={} length={}", request.offset, request.length);
    if (injected_status != IoStatus::kOk) return {injected_status};
    if (request.operation == IoOperation::kGetAllocation) return {.extents = get_extents(request)};
    if (request.operation == IoOperation::kRead) {
        return {.data = read_volume(request.volume, request.offset, request.length)};
    }
    sectors_.erase(sectors_.lower_bound({request.volume, request.offset}),
                   sectors_.lower_bound({request.volume, request.offset + request.length}));
    for (size_t offset = 0; offset < request.data.size(); offset += kSectorSize) {
        sectors_[{request.volume, request.offset + offset}] = request.data.get_slice(offset, kSectorSize);
    }
    return {};
}

bool FakeArray::needs_proof(const IoRequest& request) const {
    if (!is_requiring_proofs || request.writer.host == 0 || !is_mutation(request.operation)) return false;
    const auto entry = associations_.find({request.volume, request.writer.host});
    return entry == associations_.end() || entry->second != request.writer.association;
}

void FakeArray::finish_proof(const ProofRequest& proof, bool is_proven) {
    Submission submission = std::move(unproven_submissions_.extract(proof.number).mapped());
    if (!is_proven) return submission.on_complete({IoStatus::kCancelled});
    const IoRequest& request = submission.request;
    associations_[{request.volume, request.writer.host}] = request.writer.association;
    execute_submission(std::move(submission));
}

Buffer FakeArray::read_volume(VolumeId volume, uint64_t offset, size_t length) const {
    Buffer data = Buffer::allocate_zeroed(length);
    const auto end = sectors_.lower_bound({volume, offset + length});
    for (auto entry = sectors_.lower_bound({volume, offset}); entry != end; ++entry) {
        std::ranges::copy(entry->second, data.data() + (entry->first.second - offset));
    }
    return data;
}

std::vector<AllocationExtent> FakeArray::get_extents(const IoRequest& request) const {
    std::vector<AllocationExtent> extents;
    for (uint64_t offset = 0; offset < std::min(request.length, kMiB); offset += kSectorSize) {
        const bool is_allocated = sectors_.contains({request.volume, request.offset + offset});
        if (extents.empty() || extents.back().is_allocated != is_allocated) extents.push_back({0, is_allocated});
        extents.back().length += kSectorSize;
    }
    return extents;
}

}  // namespace vdarray
