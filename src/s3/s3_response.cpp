#include "s3/s3_response.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <pugixml.hpp>

#include "s3/url_encoding.h"

namespace vdarray {
namespace {

constexpr int kPartialContent = 206;
constexpr size_t kMaxErrorMessageSize = 768;
constexpr size_t kMaxErrorPageSize = kMiB;
// Of a key or a continuation token. Errors quote them, and nodes exchange errors. S3 limits a key to 1 KiB.
constexpr size_t kMaxListedTextSize = 4 * kKiB;

absl::string_view get_stripped_text(ByteSpan body) {
    return absl::StripAsciiWhitespace({reinterpret_cast<const char*>(body.data()), body.size()});
}

// Every object of an array is empty or has a zero byte in its header or trailer, whatever data it holds.
bool is_markup(ByteSpan body) {
    if (body.size() > kMaxErrorPageSize) return false;
    const absl::string_view text = get_stripped_text(body);
    return !text.empty() && text.front() == '<' && std::ranges::count(text, '\0') == 0;
}

bool has_root_element(ByteSpan body, const char* name) {
    pugi::xml_document document;
    return document.load_buffer(body.data(), body.size()) && !document.child(name).empty();
}

bool is_successful(ObjectOperation operation, const HttpResponse& response) {
    const int status_code = response.status_code;
    switch (operation) {
        case ObjectOperation::kGet:
            return status_code == kPartialContent || (status_code == 200 && !is_markup(response.body));
        case ObjectOperation::kList:
            return status_code == 200 && has_root_element(response.body, "ListBucketResult");
        case ObjectOperation::kDelete:
            if (status_code == 200 && has_root_element(response.body, "DeleteResult")) return true;
            break;
        case ObjectOperation::kPut:
            break;
    }
    // 202 Accepted does not promise that the request takes effect.
    return (status_code == 200 || status_code == 201 || status_code == 204) && get_stripped_text(response.body).empty();
}

StatusCode classify_error(ObjectOperation operation, int status_code, std::string_view error_code) {
    if (status_code == 404 && error_code == "NoSuchKey" &&
        (operation == ObjectOperation::kGet || operation == ObjectOperation::kDelete)) {
        return StatusCode::kNotFound;
    }
    if (error_code == "InvalidObjectState") return StatusCode::kFailedPrecondition;
    if (status_code == 401 || status_code == 403 || error_code == "AccessDenied" || error_code == "ExpiredToken" ||
        error_code == "InvalidToken" || error_code == "TokenRefreshRequired") {
        return StatusCode::kPermissionDenied;
    }
    if (status_code == 416) return StatusCode::kOutOfRange;
    const bool is_transient = status_code >= 500 || status_code / 100 == 2 || status_code == 302 ||
                              status_code == 307 || status_code == 408 || status_code == 409 || status_code == 429 ||
                              error_code == "RequestTimeout" || error_code == "IncompleteBody" ||
                              error_code == "BadDigest" || error_code == "XAmzContentChecksumMismatch" ||
                              error_code.ends_with("ThrottlingException");
    return is_transient ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition;
}

std::string describe_remedy(const HttpResponse& response, std::string_view error_code) {
    if (error_code == "InvalidObjectState")
        return "; the object is archived, so restore it and remove the lifecycle rule";
    const std::string region = response.get_header("x-amz-bucket-region");
    if (response.status_code / 100 != 3 && error_code != "AuthorizationHeaderMalformed") return "";
    return fmt::format("; set object_store.endpoint and object_store.region to those of the bucket{}{:.64}",
                       region.empty() ? "" : ", which is in ", region);
}

}  // namespace

std::string get_s3_error_code(const HttpResponse& response) {
    pugi::xml_document document;
    document.load_buffer(response.body.data(), std::min(response.body.size(), kMaxErrorPageSize));
    return document.child("Error").child_value("Code");
}

Status check_response(ObjectOperation operation, const HttpResponse& response) {
    if (is_successful(operation, response)) return {};
    pugi::xml_document document;
    document.load_buffer(response.body.data(), std::min(response.body.size(), kMaxErrorPageSize));
    const pugi::xml_node error = document.child("Error");
    const std::string_view error_code = error.child_value("Code");
    const std::string detail = error_code.empty()
                                   ? fmt::format("with an unexpected body of {} bytes", response.body.size())
                                   : fmt::format("{:.64} ({:.256})", error_code, error.child_value("Message"));
    std::string message =
        fmt::format("HTTP {} {}{}", response.status_code, detail, describe_remedy(response, error_code));
    // The message reaches logs, JSON documents and other nodes. A precision of fmt limits code points, not bytes.
    message.resize(std::min(message.size(), kMaxErrorMessageSize));
    std::ranges::replace_if(message, [](char character) { return !absl::ascii_isprint(character); }, '?');
    return {classify_error(operation, response.status_code, error_code), message};
}

Result<Buffer> extract_range(const HttpResponse& response, ByteRange range) {
    const Buffer& body = response.body;
    uint64_t object_size = body.size();
    if (response.status_code == kPartialContent) {
        object_size += range.offset;
        const std::string content_range = response.get_header("content-range");
        const std::string expected_start = fmt::format("bytes {}-{}/", range.offset, object_size - 1);
        if (body.size() == range.length && (content_range.empty() || content_range.starts_with(expected_start)))
            return body;
        if (body.size() > range.length || content_range != expected_start + std::to_string(object_size)) {
            return make_error(StatusCode::kUnavailable, "offset={} length={} was answered with {} bytes of range {:?}",
                              range.offset, range.length, body.size(), content_range);
        }
    } else if (range.is_within(object_size)) {
        return Buffer::copy_from(body.get_slice(range.offset, range.length));  // A slice would pin the whole object.
    }
    return make_error(StatusCode::kOutOfRange, "offset={} length={} exceeds the object's size={}", range.offset,
                      range.length, object_size);
}

Result<std::map<std::string, std::string>> parse_deletion_errors(ByteSpan body) {
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node result = document.child("DeleteResult");
    if (!is_parsed || result.empty()) return absl::UnavailableError("the response is no DeleteResult");
    std::map<std::string, std::string> error_codes;
    for (const pugi::xml_node error : result.children("Error"))
        error_codes.emplace(error.child_value("Key"), error.child_value("Code"));
    return error_codes;
}

Result<ListingPage> parse_listing_page(ByteSpan body, const std::string& prefix) {
    pugi::xml_document document;
    const bool is_parsed = document.load_buffer(body.data(), body.size());
    const pugi::xml_node result = document.child("ListBucketResult");
    ListingPage page{.continuation_token = result.child_value("NextContinuationToken")};
    if (!is_parsed || !absl::SimpleAtob(result.child_value("IsTruncated"), &page.is_truncated) ||
        !result.child("Error").empty() || page.continuation_token.size() > kMaxListedTextSize) {
        return make_error(StatusCode::kUnavailable, "the listing of {} bytes is malformed or incomplete", body.size());
    }
    const bool is_encoded = std::string_view(result.child_value("EncodingType")) == "url";
    for (const pugi::xml_node contents : result.children("Contents")) {
        FileEntry object{contents.child_value("Key")};
        if (is_encoded) {
            std::ranges::replace(object.name, '+', ' ');
            object.name = decode_url_component(object.name);
        }
        if (object.name.size() > kMaxListedTextSize) {
            return make_error(StatusCode::kUnavailable, "the listing has a key of {} bytes, expected at most {}",
                              object.name.size(), kMaxListedTextSize);
        }
        page.last_key = object.name;
        if (!object.name.starts_with(prefix)) {
            return make_error(StatusCode::kUnavailable, "the listing of prefix {:?} has key {:?}", prefix, object.name);
        }
        if (object.name.empty() || !has_array_key_characters(object.name)) continue;
        if (!absl::SimpleAtoi(contents.child_value("Size"), &object.size)) {
            return make_error(StatusCode::kUnavailable, "the listing has no size for key {}", object.name);
        }
        const std::string_view storage_class = contents.child_value("StorageClass");
        object.is_archived = storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE";
        if (!page.objects.empty() && object.name <= page.objects.back().name) {
            return make_error(StatusCode::kFailedPrecondition, "the listing is not sorted: key {} follows {}",
                              object.name, page.objects.back().name);
        }
        page.objects.push_back(std::move(object));
    }
    return page;
}

}  // namespace vdarray
