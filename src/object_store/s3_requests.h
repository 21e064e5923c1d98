#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "object_store/file_info.h"
#include "object_store/http_client.h"

// The S3 REST API. Endpoint, region and credentials come from the AWS_* environment variables
// alone; without credentials, requests are anonymous.
namespace spotps::object_store {

struct S3Location {
  std::string bucket;
  std::string key;
};

// Returns nullopt unless location starts with "s3://".
std::optional<S3Location> parse_s3_location(std::string_view location);

HttpRequest make_s3_object_request(const S3Location& location);

// ListObjectsV2 of the keys that start with prefix.key.
HttpRequest make_s3_list_request(const S3Location& prefix, const std::string& continuation_token);

struct S3ListPage {
  std::vector<FileInfo> files;
  std::string continuation_token;  // Empty on the last page.
};

// Returns nullopt if body is not a listing.
std::optional<S3ListPage> parse_s3_list_page(const std::string& bucket, const std::string& body);

// Returns what an error response says about its cause, starting with a space, or "".
std::string describe_s3_error(const HttpResponse& response);

}  // namespace spotps::object_store
