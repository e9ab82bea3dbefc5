// Percent-encoding, as S3 uses it in URLs and listings.
#pragma once

#include <string>
#include <string_view>

namespace vdarray {

// Encodes every byte outside [A-Za-z0-9._~-], in upper case, as Signature Version 4 requires.
std::string encode_url_component(std::string_view text);
// Leaves '+' unchanged.
std::string decode_url_component(std::string_view text);

}  // namespace vdarray
