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

// These three require is_s3_url(url).
S3Location parse_s3_url(std::string_view url);
// Returns the HTTP URL of the object.
std::string resolve_s3_url(std::string_view url);
// Returns the HTTP URL for ListObjectsV2 of the objects whose URLs start with url.
std::string make_s3_list_url(std::string_view url, const std::string& continuation_token);

// Signs and sends request, with retries. Credentials that S3 rejects as expired are reloaded.
Result<HttpResponse> send_s3_request(const HttpRequest& request);

struct S3ListPage {
  std::vector<FileInfo> files;
  std::string continuation_token;  // Empty on the last page.
};

// Returns nullopt if body is not a listing.
std::optional<S3ListPage> parse_s3_list_page(const std::string& bucket, const std::string& body);

// As make_http_error, with what the response says about its cause.
Status make_s3_error(const HttpResponse& response);

}  // namespace spotps::object_store
