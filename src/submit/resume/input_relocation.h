#pragma once

#include "models/workload.pb.h"
#include "submit/planning/job_command.h"

namespace spotps::submit {

// Gives each recorded file that locations no longer name the location of a file that they do name,
// and that has the same name, NAME=VALUE directories and contents. Returns whether a path changed.
//
// Without run.job_id this only renews the queries of URLs, and returns kOtherJobUnfinished for a
// URL that has no such successor. With it, a local file that is intact keeps its path, and the size
// and version stand for the contents of a URL of which the job has no hash.
Result<bool> relocate_files(const SubmitterOptions& run, const std::vector<std::string>& locations,
                            const std::vector<pb::InputFile*>& files);

}  // namespace spotps::submit
