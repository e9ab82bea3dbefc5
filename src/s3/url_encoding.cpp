#include "s3/url_encoding.h"

#include <curl/curl.h>

#include <memory>

namespace vdarray {

using CurlString = std::unique_ptr<char, decltype(&curl_free)>;

std::string encode_url_component(std::string_view text) {
    if (text.empty()) return {};  // libcurl takes length 0 for a null-terminated string.
    return CurlString(curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free).get();
}

std::string decode_url_component(std::string_view text) {
    if (text.empty()) return {};
    int size = 0;
    const CurlString decoded(curl_easy_unescape(nullptr, text.data(), static_cast<int>(text.size()), &size), curl_free);
    return {decoded.get(), static_cast<size_t>(size)};
}

}  // namespace vdarray
