// What each fuzz program defines. An input is a list of chunks, which are stored with a separator between them so that
// a mutation of one chunk leaves the others intact.
#pragma once

#include "common/codec.h"

namespace vdarray {

using FuzzInput = std::vector<Bytes>;

// Valid inputs, built by production code so that they follow format changes.
std::vector<FuzzInput> make_seed_inputs();
// No chunk is empty.
void run_fuzz_input(const FuzzInput& chunks);

// Most targets use the first byte of a chunk to select what is done with the rest.
inline Bytes make_chunk(uint8_t selector, ByteSpan contents) {
    Bytes chunk{selector};
    chunk.insert(chunk.end(), contents.begin(), contents.end());
    return chunk;
}
inline ByteSpan get_contents(const Bytes& chunk) { return ByteSpan(chunk).subspan(1); }

}  // namespace vdarray
