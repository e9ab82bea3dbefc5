// A queue that serves Authentication Send and Authentication Receive. A host can repeat them on a connected queue.
#pragma once

#include "frontend/nvme/command_queue.h"
#include "frontend/nvme/dhchap.h"

namespace vdarray::nvme {

class Subsystem;

bool is_authentication_command(const Command& command);

class AuthenticatingQueue : public CommandQueue {
public:
    using CommandQueue::CommandQueue;

protected:
    void execute_authentication_command(CommandIndex index, const Subsystem& subsystem, const HostIdentity& host);
    // A queue that is already connected keeps its access after a failure, as Linux changes its two keys one at a time.
    virtual void on_authentication_end(const Result<HostSecretId>& /*outcome*/) {}
    void record_refusal(const HostIdentity& host, std::string_view reason);

private:
    std::unique_ptr<DhchapTransaction> transaction_;
};

}  // namespace vdarray::nvme
