#pragma once

#include <string>

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Returns where the unit's input starts, such as "clicks.tsv from byte 4096", or an empty string if
// it reads no training file. Never blocks, so it is also empty if the file list is in --output.
std::string describe_unit_input(const pb::JobSpec& spec, protocol::UnitId unit);

}  // namespace spotps::models
