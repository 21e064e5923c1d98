#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::object_store {

inline constexpr size_t kMaxErrorBodySize = 16 << 10;

struct S3SigningKey {
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
};

struct RetryPolicy {
  std::chrono::milliseconds timeout{0};
  std::stop_token stop_token;  // A stop ends the request with kAborted.
};

struct HttpRequest {
  std::string method = "GET";
  std::string url;  // Percent-encoded.
  std::vector<std::string> headers;
  std::string_view body;                     // Of a PUT or POST request.
  std::optional<S3SigningKey> signing_key;   // For AWS Signature Version 4.
  size_t max_body_size = kMaxErrorBodySize;  // A longer response body is cut off.
  bool accepts_gzip = false;                 // The response body is not decoded.
  // If not 0, the request is for a service on this machine or its link: it has this timeout, uses
  // no proxy and follows no redirect.
  std::chrono::milliseconds local_service_timeout{0};
  RetryPolicy retry;
};

struct HttpResponse {
  long status_code = 0;
  std::map<std::string, std::string> headers;  // By lowercase name.
  std::string body;

  std::string get_header(const std::string& name) const {
    const auto entry = headers.find(name);
    return entry == headers.end() ? std::string() : entry->second;
  }

  bool has_aws_error_code(std::string_view code) const {
    return status_code >= 400 &&
           body.find(fmt::format("<Code>{}</Code>", code)) != std::string::npos;
  }
};

// Percent-encodes every byte that is not unreserved, as Signature Version 4 requires.
std::string encode_uri(std::string_view text, bool keeps_slashes = false);

// Sends request once and follows redirects. Returns kUnavailable for a transport error, a stall,
// and a response that calls for a retry. Each thread keeps its connections open.
Result<HttpResponse> send_request_once(const HttpRequest& request);

// Returns kNotFound, kPermissionDenied or kIoError, with the status code of a failed request.
Status make_http_error(const HttpResponse& response);

// Calls send again, with exponential backoff, while it returns kUnavailable and policy allows.
Result<HttpResponse> retry_request(const RetryPolicy& policy,
                                   absl::FunctionRef<Result<HttpResponse>()> send);

}  // namespace spotps::object_store
