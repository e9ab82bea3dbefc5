// The input that a connection has received and not yet delivered.
#pragma once

#include <list>
#include <vector>

#include "common/types.h"

namespace vdarray {

class InputQueue {
public:
    struct Chunk {
        std::vector<uint8_t> bytes;
        Instant arrival_time;
    };

    bool is_empty() const { return chunks_.empty(); }
    size_t get_memory_size() const { return memory_size_; }

    void push_chunk(ByteSpan bytes, Instant arrival_time) {
        chunks_.push_back({{bytes.begin(), bytes.end()}, arrival_time});
        memory_size_ += bytes.size() + sizeof(Chunk);
    }
    Chunk pop_chunk() {
        Chunk chunk = std::move(chunks_.front());
        chunks_.pop_front();
        memory_size_ -= chunk.bytes.size() + sizeof(Chunk);
        return chunk;
    }
    // Merges all chunks into the first one, and returns its bytes.
    ByteSpan join_chunks() {
        if (chunks_.empty()) return {};
        std::vector<uint8_t>& bytes = chunks_.front().bytes;
        for (auto chunk = std::next(chunks_.begin()); chunk != chunks_.end(); chunk = chunks_.erase(chunk))
            bytes.insert(bytes.end(), chunk->bytes.begin(), chunk->bytes.end());
        memory_size_ = bytes.size() + sizeof(Chunk);
        return bytes;
    }

private:
    std::list<Chunk> chunks_;
    size_t memory_size_ = 0;
};

}  // namespace vdarray
