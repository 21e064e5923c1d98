#pragma once

#include "protocol/job.pb.h"

namespace spotps::protocol {

constexpr uint32_t kJobSpecFormatVersion = 3;
// The JobSpec::rule_version of new jobs.
constexpr uint32_t kRuleVersion = 3;
// A job of an earlier version keeps its results, so its workers do not quantize by default.
constexpr uint32_t kFirstQuantizedRuleVersion = 2;
// From this version, adam counts the steps of each parameter, and decays all of its values.
constexpr uint32_t kFirstAdamwRuleVersion = 3;
// From this version, muon estimates the examples of a job without input from those of its commits.
constexpr uint32_t kFirstReportedExampleRuleVersion = 3;

// Whether the job is of release 0.1.0 or 0.2.0. The coordinator admits no worker and commits
// nothing until a JobResumed record has its converted spec. So every commit before that record is
// in the earlier release's format, and every later one in the current format.
inline bool needs_conversion(const pb::JobSpec& spec) {
  return spec.format_version() < kJobSpecFormatVersion;
}

}  // namespace spotps::protocol
