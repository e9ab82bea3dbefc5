#include "simulation/write_chain.h"

#include "bench/nbd_client.h"
#include "support/test_data.h"

namespace vdarray {

constexpr Duration kMaxThinkTime = 100ms;

void WriteChain::Write::apply_to(Images& images) const {
    const auto begin = images.at(volume).begin() + request.offset;
    std::fill_n(begin, request.length, 0);
    std::ranges::copy(request.data, begin);
}

void WriteChain::set_volume(const std::string& name, Bytes image, ControllerIndex controller) {
    const auto connect = [this, name](ControllerIndex index) {
        const ControllerNodeConfig& node = context_.config.controllers[index];
        return connect_nbd(context_.client.network, {node.host, node.nbd_port},
                           make_fencing_export_name(name, "chain", ++client_generation_));
    };
    clients_.erase(name);
    clients_.try_emplace(name, context_.client.executor, connect, controller,
                         context_.tunables.workload.request_timeout);
    images_[name] = std::move(image);
}

void WriteChain::remove_volume(const std::string& name) {
    clients_.erase(name);
    images_.erase(name);
}

void WriteChain::resume_writes() {
    if (std::exchange(is_paused_, false)) writer_.spawn(run_writes());
}

Task<> WriteChain::pause_writes() {
    is_paused_ = true;
    changed_.notify_all();
    while (is_write_in_flight_) co_await changed_.wait();
    writer_.cancel_all();
}

void WriteChain::start_burst(size_t write_count) {
    burst_write_count_ = write_count;
    changed_.notify_all();
}

void WriteChain::start_recording() {
    initial_images_ = images_;
    writes_.erase(writes_.begin(), writes_.end() - (is_write_in_flight_ ? 1 : 0));
}

bool WriteChain::is_crash_consistent(const Images& images) const {
    Images expected = initial_images_;
    for (const Write& write : writes_) {
        if (std::ranges::includes(expected, images)) return true;
        write.apply_to(expected);
    }
    return std::ranges::includes(expected, images);
}

WriteChain::Write WriteChain::generate_write() {
    SimulationRandom& random = context_.random;
    const uint32_t unit = random.choose_from({kSectorSize, kBlockSize});
    const bool is_zeroing = random.generate_bool(0.15);
    const uint32_t length = unit * random.generate_between(1, (is_zeroing ? kVolumeSize : 2 * kBlockSize) / unit);
    return {std::next(images_.begin(), random.generate_below(images_.size()))->first,
            {is_zeroing ? BlockOperation::kZero : BlockOperation::kWrite,
             unit * random.generate_between(0, (kVolumeSize - length) / unit), length,
             is_zeroing ? Buffer() : make_random_buffer(length, random.generate_uint64())}};
}

Task<> WriteChain::run_writes() {
    while (true) {
        if (burst_write_count_ == 0) co_await changed_.wait_for(context_.random.generate_duration(0ns, kMaxThinkTime));
        if (is_paused_) co_return;
        if (burst_write_count_ > 0) --burst_write_count_;
        const Write write = writes_.emplace_back(generate_write());
        is_write_in_flight_ = true;
        Status status;
        do {
            status = (co_await clients_.at(write.volume).execute(write.request)).status();
        } while (absl::IsUnavailable(status));
        if (!status.ok()) context_.report_violation("I/O error", write.volume + ": " + status.ToString());
        write.apply_to(images_);
        is_write_in_flight_ = false;
        changed_.notify_all();
    }
}

}  // namespace vdarray
