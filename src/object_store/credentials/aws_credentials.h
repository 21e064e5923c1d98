#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace spotps::object_store {

using SystemTime = std::chrono::system_clock::time_point;

struct AwsCredentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::optional<SystemTime> expiration_time;
  // For messages: where the credentials come from or, if they are anonymous, why there are none.
  std::string origin;
  // They are anonymous because the metadata service accepted a connection and sent no response.
  bool is_source_unresponsive = false;

  bool is_anonymous() const { return access_key_id.empty(); }
  bool operator==(const AwsCredentials&) const = default;
};

}  // namespace spotps::object_store
