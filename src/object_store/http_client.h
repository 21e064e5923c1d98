#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::object_store {

struct AwsCredentials {
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
};

struct HttpRequest {
  std::string url;  // Percent-encoded.
  std::vector<std::string> headers;
  // Signs the request with AWS Signature Version 4.
  std::optional<AwsCredentials> credentials;
  size_t max_body_size = 0;  // A longer body is cut off.
  std::chrono::seconds retry_timeout{0};
};

struct HttpResponse {
  long status_code = 0;
  std::map<std::string, std::string> headers;  // By lowercase name.
  std::string body;

  std::string get_header(const std::string& name) const {
    const auto entry = headers.find(name);
    return entry == headers.end() ? std::string() : entry->second;
  }

  bool has_s3_error_code(std::string_view code) const {
    return status_code >= 400 &&
           body.find(fmt::format("<Code>{}</Code>", code)) != std::string::npos;
  }
};

// Sends a GET request and follows redirects. Retries transport errors, stalls, S3's RequestTimeout
// and the status codes 408, 429, 500, 502, 503 and 504 with exponential backoff, and returns
// kUnavailable after retry_timeout. Each thread keeps its connections open.
Result<HttpResponse> send_get_request(const HttpRequest& request);

}  // namespace spotps::object_store
