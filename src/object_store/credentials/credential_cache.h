#pragma once

#include <functional>
#include <mutex>

#include "base/errors.h"
#include "object_store/credentials/aws_credentials.h"

namespace spotps::object_store {

// Keeps credentials and reloads them before they expire. While one thread reloads them, and after
// a reload has failed, the previous ones stay in use. Thread-safe.
class CredentialCache {
 public:
  using Loader = std::function<Result<AwsCredentials>()>;

  explicit CredentialCache(Loader load) : load_(std::move(load)) {}

  Result<AwsCredentials> get_credentials(SystemTime now);

  // Reloads the credentials unless they already differ from rejected_credentials. Returns the error
  // of a failed reload.
  Result<AwsCredentials> replace_credentials(const AwsCredentials& rejected_credentials,
                                             SystemTime now);

 private:
  struct State {
    std::optional<AwsCredentials> credentials;
    SystemTime reload_time;
    Status load_status;
    uint64_t load_count = 0;
  };

  State get_state();
  // Threads that have seen the same load_count share one load.
  State reload_credentials(uint64_t load_count, SystemTime now);

  const Loader load_;
  std::mutex load_mutex_;
  std::mutex state_mutex_;
  State state_;
};

}  // namespace spotps::object_store
