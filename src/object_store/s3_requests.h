#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "object_store/file_info.h"
#include "object_store/http_client.h"

// The S3 REST API, with the endpoint, region and credentials of this process.
namespace spotps::object_store {

struct S3Location {
  std::string bucket;
  std::string key;
};

inline bool is_s3_url(std::string_view location) { return location.starts_with("s3://"); }

// Both require is_s3_url(url).
S3Location parse_s3_url(std::string_view url);
// Returns the HTTP URL of the object in the configured region.
std::string resolve_s3_url(std::string_view url);

// Cloud Storage accepts its own headers only in a request that has no x-amz- headers.
enum class S3Dialect { kAmazon, kGoogle };

struct S3Target {
  S3Location location;
  // libcurl 7.88 signs a query as given, so its parameters must be sorted and have an equals sign.
  std::string query;
  S3Dialect dialect = S3Dialect::kAmazon;
};

// Returns the target for ListObjectsV2 of the objects whose URLs start with url.
S3Target make_s3_list_target(std::string_view url, const std::string& continuation_token);

// Sets the URL of request, and signs and sends it, with retries. Follows a bucket to its region,
// adds a checksum if the bucket requires one, and reloads credentials that S3 rejects as expired.
Result<HttpResponse> send_s3_request(const S3Target& target, HttpRequest request);

struct S3ListPage {
  std::vector<FileInfo> files;
  std::string continuation_token;  // Empty on the last page.
};

// Returns nullopt if body is not a listing.
std::optional<S3ListPage> parse_s3_list_page(const std::string& bucket, const std::string& body);

// As make_http_error, with what the response says about its cause.
Status make_s3_error(const HttpResponse& response);

}  // namespace spotps::object_store
