#pragma once

#include <string>
#include <thread>
#include <vector>

#include "io/reactor.h"
#include "io/system_random.h"

namespace vdarray {

struct ReactorThreadOptions {
    std::string name;       // Truncated to 15 characters.
    std::vector<int> cpus;  // Empty: the affinity of the thread that calls start().
    ReactorOptions reactor;
};

// A reactor with its own thread. Usage: create, construct the reactor's users, start, stop, destroy the users.
class ReactorThread {
public:
    static Result<std::unique_ptr<ReactorThread>> create(ReactorThreadOptions options);
    ~ReactorThread() { stop(); }

    // Logs a warning and runs unpinned if none of `cpus` is available.
    void start();
    // Joins the thread. Does nothing if it is not running.
    void stop();

    Reactor& get_reactor() { return *reactor_; }
    Network& get_network() { return reactor_->get_network(); }
    Random& get_random() { return random_; }

private:
    ReactorThread(ReactorThreadOptions options, std::unique_ptr<Reactor> reactor)
        : options_(std::move(options)), reactor_(std::move(reactor)) {}

    const ReactorThreadOptions options_;
    const std::unique_ptr<Reactor> reactor_;
    SystemRandom random_;
    std::thread thread_;
};

}  // namespace vdarray
