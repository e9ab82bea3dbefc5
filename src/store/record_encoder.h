#pragma once

#include "encryption/block_cipher.h"
#include "store/payload_arena.h"

namespace vdarray {

// Turns the data that a host wrote into the payload to log, and sets the header's description of it. Each block is
// compressed, unless that is deferred to flush, and then encrypted into `arena` if the header says so.
void encode_payload(Record& record, FamilyId family, BlockCipher& cipher, PayloadArena& arena, bool defers_compression);

}  // namespace vdarray
