#pragma once

#include <optional>
#include <string>

#include "base/errors.h"
#include "models/workload.pb.h"
#include "object_store/retry_policy.h"

// A JobSpec must fit one etcd value, but a workload lists any number of input files.
namespace spotps::models {

// Returns the value for JobSpec.workload, which parse_workload accepts: serialized_workload if it
// is small, else its compressed form if that is, else a reference to a file that it writes in
// directory. The result is a function of the arguments.
Result<std::string> pack_workload(const std::string& serialized_workload,
                                  const std::string& directory);

// Returns the serialized workload.
Result<std::string> unpack_workload(const pb::PackedWorkload& packed,
                                    const object_store::RetryPolicy& retry = {});

// Returns what a result of pack_workload that refers to a file keeps without that file: the
// workload except for its manifests' files and layouts. Release 0.2.0 kept nothing.
std::optional<pb::Workload> parse_workload_summary(const std::string& packed_workload);

// Removes the file that a result of pack_workload refers to, if any.
Status remove_workload_file(const std::string& packed_workload);

}  // namespace spotps::models
