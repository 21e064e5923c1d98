#pragma once

#include "spotps/status.h"

// The outcomes of a job that have exit statuses of their own. These codes never leave the
// submitter's process, so they are not among the public ones.
namespace spotps::submit {

inline constexpr ErrorCode kModelRejected{100};
inline constexpr ErrorCode kJobPaused{101};
inline constexpr ErrorCode kJobCancelled{102};
inline constexpr ErrorCode kOtherJobUnfinished{103};
// Another job has been submitted since the planning. The command starts again, and does not exit.
inline constexpr ErrorCode kPlanOutdated{104};

// Prefixes an error's message with the option that caused it.
inline Status name_option(std::string_view option, const Status& status) {
  return status.ok() ? status : make_error(status.code(), "{}: {}", option, status.message());
}

}  // namespace spotps::submit
