#pragma once

#include <string>

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Returns where the unit's input starts, such as "clicks.tsv from byte 4096", or an empty string if
// it reads no training file.
std::string describe_unit_input(const pb::JobSpec& spec, protocol::UnitId unit);

}  // namespace spotps::models
