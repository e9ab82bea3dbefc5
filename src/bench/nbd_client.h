#pragma once

#include "bench/block_client.h"
#include "io/network.h"

namespace vdarray {

// Opens an export on a new connection. Has no timeout. Gives kNotFound if the server knows no such export.
Task<BlockClientResult> connect_nbd(Network& network, Address address, std::string export_name);

// Opening this name fences the connections that `client_id` opened to `volume` with a lower `generation`.
inline std::string make_fencing_export_name(std::string_view volume, std::string_view client_id, uint64_t generation) {
    return fmt::format("{}?client={}&generation={}", volume, client_id, generation);
}

}  // namespace vdarray
