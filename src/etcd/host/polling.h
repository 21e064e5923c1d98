#pragma once

#include <stop_token>

#include "base/errors.h"
#include "base/executor.h"
#include "base/interruptible_sleep.h"
#include "etcd/member_options.h"
#include "rpc/timing.h"

namespace spotps::etcd {

// Returns kAborted as soon as a stop is requested.
inline Status sleep_for(base::Duration duration, const std::stop_token& stop_token) {
  if (base::sleep_unless_stopped(duration, stop_token)) return {};
  return {ErrorCode::kAborted, "the coordinator is stopping"};
}

}  // namespace spotps::etcd
