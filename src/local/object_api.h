// The S3 operations of the stand-in: PUT, GET with an optional range, DELETE, DeleteObjects and ListObjectsV2.
// Signatures are not verified. `PUT /?denials` replaces the access rules.
#pragma once

#include "local/object_denials.h"
#include "local/object_directory.h"

namespace vdarray {

struct ObjectRequest {
    std::string method;
    std::string target;         // The path and the query.
    std::string range;          // The value of the Range header.
    std::string access_key_id;  // Empty if the request is unsigned.
    std::string crc32c;         // The value of x-amz-checksum-crc32c.
    std::string md5;            // The value of Content-MD5.
    // The destination of the body of a PUT or POST, or the reason why there is none.
    Result<ObjectDirectory::Upload> upload = absl::InvalidArgumentError("Content-Length is missing");

    bool is_listing() const { return method == "GET" && target.find('?') != std::string::npos; }
};

struct ObjectResponse {
    int status_code = 200;
    std::string headers;  // Each ends with CRLF. Content-Length is not among them.
    Buffer body;
    bool is_withheld = false;  // The request is never answered.
};

ObjectResponse make_error_response(int status_code, std::string_view error_code, std::string_view message);

class ObjectApi {
public:
    ObjectApi(ObjectDirectory& directory, ObjectDenials& denials, std::string bucket, size_t page_size)
        : directory_(directory), denials_(denials), bucket_(std::move(bucket)), page_size_(page_size) {}

    ObjectDirectory& get_directory() const { return directory_; }
    ObjectResponse execute_request(const ObjectRequest& request) const;

private:
    Result<ObjectResponse> execute_object_request(const ObjectRequest& request, const std::string& key) const;
    ObjectResponse delete_objects(const ObjectRequest& request) const;
    ObjectResponse list_objects(const ObjectRequest& request, const std::string& query) const;
    ObjectResponse replace_denials(const Result<ObjectDirectory::Upload>& upload) const;

    ObjectDirectory& directory_;
    ObjectDenials& denials_;
    const std::string bucket_;
    const size_t page_size_;
};

}  // namespace vdarray
