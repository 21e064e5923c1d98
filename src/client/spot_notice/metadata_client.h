#pragma once

#include <chrono>
#include <stop_token>
#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::client {

struct MetadataRequest {
  std::string method = "GET";
  std::string path;                  // With its query.
  std::vector<std::string> headers;  // Each is "Name: value".
  std::chrono::milliseconds timeout{};
};

struct MetadataReply {
  long status_code = 0;
  std::string body;
  std::string etag;
};

// Blocking HTTP requests to a cloud's metadata service. It ignores proxy settings and redirects.
class MetadataClient {
 public:
  // A stop request ends a call at once.
  MetadataClient(std::string base_url, std::stop_token stop_token)
      : base_url_(std::move(base_url)), stop_token_(std::move(stop_token)) {}

  // Returns kUnavailable unless a complete reply arrives within the timeout.
  Result<MetadataReply> send_request(const MetadataRequest& request) const;

 private:
  std::string base_url_;
  std::stop_token stop_token_;
};

}  // namespace spotps::client
