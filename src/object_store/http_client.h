#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "object_store/retry_policy.h"

namespace spotps::object_store {

inline constexpr size_t kMaxErrorBodySize = 16 << 10;
inline constexpr std::chrono::milliseconds kFirstRateInterval = std::chrono::seconds(2);

struct S3SigningKey {
  std::string scope;  // As CURLOPT_AWS_SIGV4: the providers, the region and the service.
  std::string access_key_id;
  std::string secret_access_key;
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
  // If not empty, receives the body of a response with status 206.
  std::span<char> destination;
  // An attempt ends if its mean rate in a rate_interval is lower than this. Of a write, only the
  // upload counts.
  double min_bytes_per_second = 0;
  std::chrono::milliseconds rate_interval = kFirstRateInterval;
  // If not 0, an attempt ends if no body byte has moved this long after it connected.
  std::chrono::duration<double> first_byte_timeout{0};
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(10);
  // The server may work for minutes, and meanwhile sends single bytes.
  bool is_long_running = false;
  // A response with status 200 is retried unless it is a complete XML document other than an error.
  bool expects_xml = false;
  RetryPolicy retry;
};

struct HttpResponse {
  long status_code = 0;
  std::map<std::string, std::string> headers;  // By lowercase name.
  std::string body;
  size_t destination_size = 0;  // The number of bytes written to the request's destination.
  bool is_incomplete = false;   // The transfer ended before the end of the body.
  std::chrono::duration<double> body_time{0};  // From the body's first to its last byte.

  std::string get_header(const std::string& name) const {
    const auto entry = headers.find(name);
    return entry == headers.end() ? std::string() : entry->second;
  }

  // Returns the text of the body's first XML element with this name, or "".
  std::string find_element(std::string_view name) const;

  bool is_throttled() const;

  bool has_aws_error_code(std::string_view code) const {
    return status_code >= 400 && find_element("Code") == code;
  }
};

struct HttpAttempt {
  // kUnavailable for a transport error, a slow or stalled transfer, and a response that calls for a
  // retry.
  Status status;
  HttpResponse response;  // As much as has arrived.
  bool has_connected = false;
  bool is_slow = false;     // Ended by min_bytes_per_second or first_byte_timeout.
  bool is_stalled = false;  // Ended by stall_timeout.
  uint64_t byte_count = 0;  // Of both bodies.
  std::chrono::duration<double> duration{0};
  std::chrono::duration<double> first_byte_latency{0};
};

// Returns the scheme, host and port.
std::string get_url_origin(const std::string& url);

// Percent-encodes every byte that is not unreserved, as Signature Version 4 requires.
std::string encode_uri(std::string_view text, bool keeps_slashes = false);

// Sends request once, on a pooled connection, and follows redirects.
HttpAttempt send_request_once(const HttpRequest& request);

// Returns kNotFound, kPermissionDenied or kIoError, with the status code of a failed request.
Status make_http_error(const HttpResponse& response);

// Returns " (CODE: MESSAGE)" for an error response of S3 or STS, and otherwise "".
std::string describe_aws_error(const HttpResponse& response);

// Returns a number that grows whenever a request of this process receives bytes or a response.
uint64_t get_transfer_event_count();
// Returns the size of all response bodies that this process has received.
uint64_t get_received_byte_count();

}  // namespace spotps::object_store
