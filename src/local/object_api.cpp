#include "local/object_api.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>
#include <pugixml.hpp>

#include "common/bytes.h"
#include "s3/url_encoding.h"

namespace vdarray {
namespace {

std::pair<std::string, std::string> split_once(absl::string_view text, char delimiter) {
    return absl::StrSplit(text, absl::MaxSplits(delimiter, 1));
}

std::string escape_xml(std::string_view text) {
    return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

// Not a digest, which would cost a pass over the object. The suffix says so to clients, as for a multipart upload.
std::string make_etag_header(uint64_t object_size) { return fmt::format("ETag: \"{:032x}-1\"\r\n", object_size); }

ObjectResponse make_denial_response(DenialEffect effect) {
    if (effect == DenialEffect::kHang) return {.is_withheld = true};
    if (effect == DenialEffect::kThrottle) return make_error_response(503, "SlowDown", "a rule throttles this request");
    if (effect == DenialEffect::kRequireChecksum)
        return make_error_response(400, "InvalidRequest", "a rule requires a checksum that matches the body");
    if (effect == DenialEffect::kLimitVersions)
        return make_error_response(400, "MaxVersionsExceeded", "a rule limits the versions of this key");
    return effect == DenialEffect::kExpire
               ? make_error_response(400, "ExpiredToken", "a rule expires these credentials")
               : make_error_response(403, "AccessDenied", "a rule denies this request");
}

ObjectResponse make_xml_response(int status_code, const std::string& document) {
    return {status_code, "Content-Type: application/xml\r\n", Buffer::copy_from(get_text_bytes(document))};
}

Result<ObjectResponse> read_object(ObjectDirectory& directory, const std::string& key, const std::string& range) {
    const auto [first_text, last_text] = split_once(absl::StripPrefix(range, "bytes="), '-');
    uint64_t first = 0;
    uint64_t last = UINT64_MAX;
    if (!range.empty() && (!absl::SimpleAtoi(first_text, &first) || !absl::SimpleAtoi(last_text, &last))) {
        first = UINT64_MAX;
    }
    const Result<ObjectDirectory::Part> part = directory.read_object(key, first, last);
    RETURN_IF_ERROR(part.status());
    const auto& [bytes, object_size] = *part;
    if (range.empty()) return ObjectResponse{200, make_etag_header(object_size), bytes};
    if (bytes.empty()) {
        return make_error_response(416, "InvalidRange", "expected bytes=FIRST-LAST, with FIRST inside the object");
    }
    const std::string range_header =
        fmt::format("Content-Range: bytes {}-{}/{}\r\n", first, first + bytes.size() - 1, object_size);
    return ObjectResponse{206, make_etag_header(object_size) + range_header, bytes};
}

}  // namespace

ObjectResponse make_error_response(int status_code, std::string_view error_code, std::string_view message) {
    return make_xml_response(status_code, fmt::format("<Error><Code>{}</Code><Message>{}</Message></Error>", error_code,
                                                      escape_xml(message)));
}

ObjectResponse ObjectApi::execute_request(const ObjectRequest& request) const {
    if (request.method == "PUT" && request.target == "/?denials") return replace_denials(request.upload);
    const auto [path, query] = split_once(request.target, '?');
    const auto [bucket, key] = split_once(absl::StripPrefix(path, "/"), '/');
    if (bucket != bucket_) return make_error_response(404, "NoSuchBucket", "this server has only bucket " + bucket_);
    if (key.empty() && request.is_listing()) return list_objects(request, query);
    if (key.empty() && request.method == "POST" && query.starts_with("delete")) return delete_objects(request);

    Result<ObjectResponse> response = execute_object_request(request, decode_url_component(key));
    if (response.ok()) return std::move(*response);
    const std::string_view message = get_message(response.status());
    if (absl::IsInvalidArgument(response.status())) return make_error_response(400, "InvalidRequest", message);
    if (absl::IsNotFound(response.status()) && request.method == "GET")
        return make_error_response(404, "NoSuchKey", message);
    return make_error_response(500, "InternalError", message);
}

Result<ObjectResponse> ObjectApi::execute_object_request(const ObjectRequest& request, const std::string& key) const {
    if (!ObjectDirectory::is_valid_key(key))
        return absl::InvalidArgumentError("a key must have 1 to 255 bytes after percent-encoding");
    const ObjectOperation operation = request.method == "PUT"      ? ObjectOperation::kPut
                                      : request.method == "DELETE" ? ObjectOperation::kDelete
                                                                   : ObjectOperation::kGet;
    const ObjectAccess access{.access_key_id = request.access_key_id,
                              .operation = operation,
                              .key = key,
                              .body = request.upload.ok() ? ByteSpan(request.upload->body) : ByteSpan(),
                              .crc32c = request.crc32c,
                              .md5 = request.md5};
    if (const auto effect = denials_.find_effect(access)) return make_denial_response(*effect);
    if (request.method == "PUT") {
        RETURN_IF_ERROR(request.upload.status());
        RETURN_IF_ERROR(directory_.commit_upload(key, *request.upload));
        return ObjectResponse{.headers = make_etag_header(request.upload->body.size())};
    }
    if (request.method == "DELETE") {
        RETURN_IF_ERROR(directory_.delete_object(key));
        return ObjectResponse{.status_code = 204};
    }
    if (request.method != "GET") return make_error_response(501, "NotImplemented", "use PUT, GET or DELETE");
    return read_object(directory_, key, request.range);
}

// Always answers as in quiet mode, with the failed keys only.
ObjectResponse ObjectApi::delete_objects(const ObjectRequest& request) const {
    const Buffer body = request.upload.ok() ? request.upload->body : Buffer();
    pugi::xml_document document;
    if (!document.load_buffer(body.data(), body.size()) || !document.child("Delete")) {
        return make_error_response(400, "MalformedXML", "expected a Delete element");
    }
    std::string errors;
    for (const pugi::xml_node object : document.child("Delete").children("Object")) {
        const std::string key = object.child_value("Key");
        const auto effect = denials_.find_effect(
            {request.access_key_id, ObjectOperation::kDelete, key, !object.previous_sibling("Object")});
        if (effect && effect != DenialEffect::kDeny) return make_denial_response(*effect);
        if (!effect && (!ObjectDirectory::is_valid_key(key) || directory_.delete_object(key).ok())) continue;
        errors += fmt::format("<Error><Key>{}</Key><Code>{}</Code></Error>", escape_xml(key),
                              effect ? "AccessDenied" : "InternalError");
    }
    return make_xml_response(200, "<DeleteResult>" + errors + "</DeleteResult>");
}

// A continuation token is the last key of the previous page, in Base64.
ObjectResponse ObjectApi::list_objects(const ObjectRequest& request, const std::string& query) const {
    std::map<std::string, std::string> parameters;
    for (const absl::string_view parameter : absl::StrSplit(query, '&')) {
        const auto [name, value] = split_once(parameter, '=');
        parameters[name] = decode_url_component(absl::StrReplaceAll(value, {{"+", " "}}));
    }
    const std::string& prefix = parameters["prefix"];
    if (const auto effect = denials_.find_effect({request.access_key_id, ObjectOperation::kList, prefix}))
        return make_denial_response(*effect);
    std::string start_after = parameters["start-after"];
    if (parameters.contains("continuation-token") &&
        !absl::Base64Unescape(parameters["continuation-token"], &start_after)) {
        return make_error_response(400, "InvalidArgument", "continuation-token is not from this server");
    }
    size_t max_key_count = page_size_;
    if (parameters.contains("max-keys") &&
        (!absl::SimpleAtoi(parameters["max-keys"], &max_key_count) || max_key_count == 0)) {
        return make_error_response(400, "InvalidArgument", "max-keys is not a positive integer");
    }
    const ObjectListing listing = directory_.list_objects(prefix, start_after, std::min(max_key_count, page_size_));
    const bool is_encoded = parameters["encoding-type"] == "url";
    std::string document = fmt::format("<ListBucketResult><IsTruncated>{}</IsTruncated>", listing.is_truncated);
    for (const FileEntry& object : listing.objects) {
        const std::string key =
            is_encoded ? absl::StrReplaceAll(encode_url_component(object.name), {{"%2F", "/"}, {"%20", "+"}})
                       : escape_xml(object.name);
        document += fmt::format("<Contents><Key>{}</Key><Size>{}</Size></Contents>", key, object.size);
    }
    if (is_encoded) document += "<EncodingType>url</EncodingType>";
    if (listing.is_truncated) {
        document += fmt::format("<NextContinuationToken>{}</NextContinuationToken>",
                                absl::Base64Escape(listing.objects.back().name));
    }
    return make_xml_response(200, document + "</ListBucketResult>");
}

ObjectResponse ObjectApi::replace_denials(const Result<ObjectDirectory::Upload>& upload) const {
    const Status status = upload.ok() ? denials_.replace_rules(get_bytes_as_text(upload->body)) : upload.status();
    return status.ok() ? ObjectResponse{.status_code = 204}
                       : make_error_response(400, "InvalidRequest", get_message(status));
}

}  // namespace vdarray
