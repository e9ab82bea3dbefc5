// Readiness notification for the descriptors that are not driven through the ring: listeners and connection
// attempts. An io_uring operation keeps its file open, even for some time after the process is killed.
// epoll does not, so a port is free as soon as its listener's descriptor is closed.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <functional>

#include "common/types.h"
#include "io/file_descriptor.h"

namespace vdarray {

class Ring;

class DescriptorPoller {
public:
    // Level-triggered. Must be destroyed before its descriptor is closed. `on_ready` may destroy it.
    class Watch {
    public:
        Watch(DescriptorPoller& poller, int descriptor, uint32_t events, std::function<void(uint32_t)> on_ready);
        Watch(const Watch&) = delete;
        ~Watch();

        void set_events(uint32_t events);

    private:
        void control(int operation);

        DescriptorPoller& poller_;
        const int descriptor_;
        const uint64_t id_;
        uint32_t events_;
    };

    explicit DescriptorPoller(Ring& ring);

    bool is_valid() const { return epoll_.is_valid(); }

private:
    void wait_for_readiness();
    void dispatch_events();

    Ring& ring_;
    FileDescriptor epoll_;
    absl::flat_hash_map<uint64_t, std::function<void(uint32_t)>> callbacks_;
    uint64_t next_id_ = 0;
};

}  // namespace vdarray
