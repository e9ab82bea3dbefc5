#pragma once

#include "store/write_buffer.h"

namespace vdarray {

// Loads the records of earlier owners into the write buffer: first all the headers, then the payloads, in order and
// on demand. It depends on nothing but the log.
class LogReplay {
public:
    LogReplay(const StoreOptions& options, WriteBuffer& buffer);

    bool has_all_headers() const { return has_all_headers_; }
    Task<> wait_for_headers();
    // Loads a non-empty prefix of the payloads with the ascending `sequences`.
    Task<> load_payloads(std::vector<Sequence> sequences);
    uint64_t get_remaining_bytes() const { return buffer_.get_missing_payload_bytes() + estimate_unindexed_bytes(); }
    // Returns an estimate for the records whose headers have not been read yet.
    uint64_t estimate_unindexed_bytes() const { return (last_sequence_ - last_header_sequence_) * kBlockSize; }

private:
    Task<> load_headers();
    Task<> load_remaining_payloads();
    Task<> fetch_payloads(std::vector<Sequence> sequences);

    StoreLog& log_;
    WriteBuffer& buffer_;
    const Sequence last_sequence_;
    Sequence last_header_sequence_;
    Sequence next_payload_sequence_;
    bool has_all_headers_ = false;
    Condition progressed_;
    TaskScope scope_;
};

}  // namespace vdarray
