#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "drive/local_disk.h"
#include "drive/overflow_strips.h"
#include "rpc/channel.h"

namespace vdarray {

// Serves ReadStrip, ConfirmReplies and ReportStrip on one thread, from the local disk and its overflow, without the
// index.
class StripReadServer {
public:
    // `on_reports` receives batches of the strips that were reported or could not be read.
    StripReadServer(Executor& executor, LocalDiskReader& reader, const OverflowStrips& overflow,
                    TrafficClass traffic_class, Callback<absl::btree_set<StripKey>> on_reports)
        : reader_(reader),
          overflow_(overflow),
          traffic_class_(traffic_class),
          on_reports_(std::move(on_reports)),
          report_timer_(executor),
          reads_(executor) {}

    // Closes `channel` if `message` has another type.
    void handle_message(Channel& channel, const Message& message);
    void handle_close(const Channel& channel) { unconfirmed_replies_.erase(&channel); }

private:
    struct SentReply {
        uint64_t request_id = 0;
        SentPages pages;
    };

    Task<> serve_read(std::shared_ptr<Channel> channel, uint64_t request_id, ReadStrip request);
    void send_reply(Channel& channel, uint64_t request_id, Buffer bytes);
    void confirm_replies(const Channel& channel, uint64_t last_request_id);
    void add_report(const StripKey& key);

    LocalDiskReader& reader_;
    const OverflowStrips& overflow_;
    const TrafficClass traffic_class_;
    std::map<const Channel*, std::deque<SentReply>> unconfirmed_replies_;  // In the order of sending.
    Callback<absl::btree_set<StripKey>> on_reports_;
    absl::btree_set<StripKey> reports_;
    Timer report_timer_;
    TaskScope reads_;
};

}  // namespace vdarray
