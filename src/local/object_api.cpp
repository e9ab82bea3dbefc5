#include "local/object_api.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>
#include <pugixml.hpp>

#include "common/bytes.h"

namespace vdarray {
namespace {

std::pair<std::string, std::string> split_once(absl::string_view text, char delimiter) {
    return absl::StrSplit(text, absl::MaxSplits(delimiter, 1));
}

ObjectResponse make_xml_response(int status_code, const std::string& document) {
    return {status_code, "Content-Type: application/xml\r\n", Buffer::copy_from(get_text_bytes(document))};
}

ObjectResponse make_range_response(const Buffer& object, const std::string& range) {
    const auto [first_text, last_text] = split_once(absl::StripPrefix(range, "bytes="), '-');
    uint64_t first = 0;
    uint64_t last = 0;
    if (!absl::SimpleAtoi(first_text, &first) || !absl::SimpleAtoi(last_text, &last) || first > last ||
        first >= object.size()) {
        return make_error_response(416, "InvalidRange", "expected bytes=FIRST-LAST, with FIRST inside the object");
    }
    last = std::min(last, object.size() - 1);
    return {206, fmt::format("Content-Range: bytes {}-{}/{}\r\n", first, last, object.size()),
            object.get_slice(first, last - first + 1)};
}

}  // namespace

ObjectResponse make_error_response(int status_code, std::string_view error_code, std::string_view message) {
    const std::string escaped = absl::StrReplaceAll(std::string(message), {{"&", "&amp;"}, {"<", "&lt;"}});
    return make_xml_response(status_code,
                             fmt::format("<Error><Code>{}</Code><Message>{}</Message></Error>", error_code, escaped));
}

ObjectResponse ObjectApi::execute_request(const ObjectRequest& request) const {
    const auto [path, query] = split_once(request.target, '?');
    const auto [bucket, key] = split_once(absl::StripPrefix(path, "/"), '/');
    if (bucket != bucket_) return make_error_response(404, "NoSuchBucket", "this server has only bucket " + bucket_);
    if (key.empty() && request.is_listing()) return list_objects(query);
    if (key.empty() && request.method == "POST" && query.starts_with("delete")) return delete_objects(request.upload);

    Result<ObjectResponse> response = execute_object_request(request, key);
    if (response.ok()) return std::move(*response);
    const std::string_view message = get_message(response.status());
    if (absl::IsInvalidArgument(response.status())) return make_error_response(400, "InvalidRequest", message);
    if (absl::IsNotFound(response.status()) && request.method == "GET")
        return make_error_response(404, "NoSuchKey", message);
    return make_error_response(500, "InternalError", message);
}

Result<ObjectResponse> ObjectApi::execute_object_request(const ObjectRequest& request, const std::string& key) const {
    if (!ObjectDirectory::is_valid_key(key))
        return absl::InvalidArgumentError("a key must match [A-Za-z0-9/_-]{1,255}");
    if (request.method == "PUT") {
        RETURN_IF_ERROR(request.upload.status());
        RETURN_IF_ERROR(directory_.commit_upload(key, *request.upload));
        return ObjectResponse{};
    }
    if (request.method == "DELETE") {
        RETURN_IF_ERROR(directory_.delete_object(key));
        return ObjectResponse{.status_code = 204};
    }
    if (request.method != "GET") return make_error_response(501, "NotImplemented", "use PUT, GET or DELETE");
    const Result<Buffer> object = directory_.get_object(key);
    RETURN_IF_ERROR(object.status());
    return request.range.empty() ? ObjectResponse{.body = *object} : make_range_response(*object, request.range);
}

// Always answers as in quiet mode, with the failed keys only.
ObjectResponse ObjectApi::delete_objects(const Result<Buffer>& body) const {
    pugi::xml_document document;
    if (!body.ok() || !document.load_buffer(body->data(), body->size()) || !document.child("Delete")) {
        return make_error_response(400, "MalformedXML", "expected a Delete element");
    }
    std::string errors;
    for (const pugi::xml_node object : document.child("Delete").children("Object")) {
        const std::string key = object.child_value("Key");
        if (!ObjectDirectory::is_valid_key(key) || directory_.delete_object(key).ok()) continue;
        errors += fmt::format("<Error><Key>{}</Key><Code>InternalError</Code></Error>", key);
    }
    return make_xml_response(200, "<DeleteResult>" + errors + "</DeleteResult>");
}

ObjectResponse ObjectApi::list_objects(const std::string& query) const {
    std::map<std::string, std::string> parameters;
    for (const absl::string_view parameter : absl::StrSplit(query, '&')) {
        const auto [name, value] = split_once(parameter, '=');
        parameters[name] = absl::StrReplaceAll(value, {{"%2F", "/"}, {"%2f", "/"}});
    }
    const ObjectListing listing = directory_.list_objects(parameters["prefix"], parameters["start-after"], page_size_);
    std::string document = fmt::format("<ListBucketResult><IsTruncated>{}</IsTruncated>", listing.is_truncated);
    for (const FileEntry& object : listing.objects) {
        document += fmt::format("<Contents><Key>{}</Key><Size>{}</Size></Contents>", object.name, object.size);
    }
    return make_xml_response(200, document + "</ListBucketResult>");
}

}  // namespace vdarray
