#include "object_store/credentials/credential_cache.h"

#include <algorithm>

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;

// EC2 provides new credentials at least five minutes before the old ones expire.
constexpr SystemTime::duration kExpirationMargin = 5min;
constexpr SystemTime::duration kMinReloadInterval = 1s;
// Another program may rewrite the credentials file.
constexpr SystemTime::duration kStaticReloadInterval = 1min;

SystemTime choose_reload_time(const AwsCredentials& credentials, SystemTime now) {
  if (credentials.is_anonymous()) return SystemTime::max();
  if (!credentials.expiration_time) return now + kStaticReloadInterval;
  const SystemTime::duration lifetime = *credentials.expiration_time - now;
  return now + std::max({lifetime - kExpirationMargin, lifetime / 2, kMinReloadInterval});
}

}  // namespace

Result<AwsCredentials> CredentialCache::get_credentials(SystemTime now) {
  uint64_t load_count = 0;
  {
    const std::lock_guard lock(state_mutex_);
    if (const auto& credentials = state_.credentials) {
      if (now < state_.reload_time) return *credentials;
      state_.reload_time = choose_reload_time(*credentials, now);
    }
    load_count = state_.load_count;
  }
  const State state = reload_credentials(load_count, now);
  if (state.credentials) return *state.credentials;
  return state.load_status;
}

Result<AwsCredentials> CredentialCache::replace_credentials(
    const AwsCredentials& rejected_credentials, SystemTime now) {
  State state = get_state();
  if (state.credentials == rejected_credentials) {
    state = reload_credentials(state.load_count, now);
    RETURN_IF_ERROR(state.load_status);
  }
  return state.credentials.value_or(rejected_credentials);
}

CredentialCache::State CredentialCache::get_state() {
  const std::lock_guard lock(state_mutex_);
  return state_;
}

CredentialCache::State CredentialCache::reload_credentials(uint64_t load_count, SystemTime now) {
  const std::lock_guard load_lock(load_mutex_);
  if (State state = get_state(); state.load_count != load_count) return state;
  const Result<AwsCredentials> credentials = load_();
  const std::lock_guard lock(state_mutex_);
  ++state_.load_count;
  state_.load_status = credentials.status();
  if (!credentials.ok()) return state_;
  if (credentials->is_anonymous() && state_.credentials && !state_.credentials->is_anonymous()) {
    state_.load_status = {ErrorCode::kUnavailable, credentials->origin};
    return state_;
  }
  state_.credentials = *credentials;
  state_.reload_time = choose_reload_time(*credentials, now);
  return state_;
}

}  // namespace spotps::object_store
