#pragma once

#include "bench/multipath_client.h"
#include "simulation/run_context.h"

namespace vdarray {

// One host that writes and zeroes several volumes, and sends each request only after the previous one is acknowledged,
// as a database does across its log and data volumes. A crash can therefore leave only a prefix of its writes.
class WriteChain {
public:
    static constexpr uint32_t kVolumeSize = 64 * kKiB;
    using Images = std::map<std::string, Bytes>;  // By volume name.

    explicit WriteChain(RunContext& context) : context_(context), writer_(context.client.executor) {}

    // These two require paused writes. Setting a volume again replaces its connection.
    void set_volume(const std::string& name, Bytes image, ControllerIndex controller);
    void remove_volume(const std::string& name);
    void resume_writes();
    Task<> pause_writes();
    // The next `write_count` writes are sent without think time.
    void start_burst(size_t write_count);

    // The result of the acknowledged writes.
    const Images& get_images() const { return images_; }
    void start_recording();
    // True if all of `images` are the result of one prefix of the writes, which includes those that were acknowledged
    // before start_recording.
    bool is_crash_consistent(const Images& images) const;

private:
    struct Write {
        void apply_to(Images& images) const;

        std::string volume;
        BlockRequest request;
    };

    Write generate_write();
    Task<> run_writes();

    RunContext& context_;
    uint64_t client_generation_ = 0;
    std::map<std::string, MultipathClient> clients_;
    Images images_;
    Images initial_images_;
    std::vector<Write> writes_;  // Since `initial_images_`. The last one can be in flight.
    bool is_write_in_flight_ = false;
    bool is_paused_ = true;
    size_t burst_write_count_ = 0;
    Condition changed_;
    TaskScope writer_;
};

}  // namespace vdarray
