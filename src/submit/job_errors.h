#pragma once

#include "spotps/status.h"

// The outcomes of a job that have exit statuses of their own. These codes never leave the
// submitter's process, so they are not among the public ones.
namespace spotps::submit {

inline constexpr ErrorCode kModelRejected{100};
inline constexpr ErrorCode kJobPaused{101};
inline constexpr ErrorCode kJobCancelled{102};
inline constexpr ErrorCode kOtherJobUnfinished{103};

}  // namespace spotps::submit
