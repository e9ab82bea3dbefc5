// Records the start and the end of each client request on one worker.
//
// The worker only appends to two vectors. The control thread exchanges them for empty ones, and computes every figure.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "controller/host_path.h"

namespace vdarray {

struct TrafficBatch {
    struct Start {
        Instant arrival_time;
        VolumeId volume;
        uint32_t data_size : 31;
        uint32_t is_mutation : 1;
    };
    struct End {
        uint64_t request_number;
        Instant time;  // kNotCompleted if the request failed, or its connection closed.
    };
    static constexpr Instant kNotCompleted = Instant::min();

    uint64_t first_request_number = 0;  // That of `starts[0]`.
    std::vector<Start> starts;
    std::vector<End> ends;
    std::vector<std::weak_ptr<const NbdPath>> opened_paths;
    std::vector<NewAttachment> attachments;
    std::vector<HostRefusal> refusals;
};

// One open request. It stays on the worker that started it, and ends at its destruction at the latest.
class RequestMeasurement {
public:
    RequestMeasurement() = default;
    RequestMeasurement(RequestMeasurement&& other) noexcept
        : batch_(std::exchange(other.batch_, nullptr)), request_number_(other.request_number_) {}
    RequestMeasurement& operator=(RequestMeasurement&& other) noexcept {
        finish(TrafficBatch::kNotCompleted);
        batch_ = std::exchange(other.batch_, nullptr);
        request_number_ = other.request_number_;
        return *this;
    }
    ~RequestMeasurement() { finish(TrafficBatch::kNotCompleted); }

    void finish(Instant time) {
        if (batch_ != nullptr) std::exchange(batch_, nullptr)->ends.push_back({request_number_, time});
    }

private:
    friend class TrafficMeter;

    RequestMeasurement(TrafficBatch& batch, uint64_t request_number)
        : batch_(&batch), request_number_(request_number) {}

    TrafficBatch* batch_ = nullptr;
    uint64_t request_number_ = 0;
};

// Outlives its measurements.
class TrafficMeter {
public:
    RequestMeasurement start_request(VolumeId volume, bool is_mutation, uint32_t data_size, Instant arrival_time) {
        batch_.starts.push_back({arrival_time, volume, data_size, is_mutation});
        return {batch_, batch_.first_request_number + batch_.starts.size() - 1};
    }

    // The path is reported while the result exists. Any thread may release it.
    std::shared_ptr<const NbdPath> open_path(NbdPath path) {
        auto shared_path = std::make_shared<const NbdPath>(std::move(path));
        batch_.opened_paths.push_back(shared_path);
        return shared_path;
    }

    void record_attachment(NewAttachment attachment) { batch_.attachments.push_back(std::move(attachment)); }
    void record_refusal(HostRefusal refusal) { batch_.refusals.push_back(std::move(refusal)); }

    // Returns what was recorded since the last call, and continues in the memory of `spare`.
    TrafficBatch exchange_batch(TrafficBatch spare) {
        spare.first_request_number = batch_.first_request_number + batch_.starts.size();
        spare.starts.clear();
        spare.ends.clear();
        spare.opened_paths.clear();
        spare.attachments.clear();
        spare.refusals.clear();
        return std::exchange(batch_, std::move(spare));
    }

private:
    TrafficBatch batch_;
};

}  // namespace vdarray
