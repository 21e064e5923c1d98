#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::data {

inline constexpr std::string_view kSyntheticPrefix = "synthetic:";

struct SyntheticParameter {
  const char* name;
  int field_number;  // In pb::SyntheticSpec.
  double default_value;
  double min_value;
  double max_value;
  const char* description;

  bool is_flag() const;
};

std::span<const SyntheticParameter> get_synthetic_parameters();

// Returns the calibrated specification for a map from parameter name to value.
Result<pb::SyntheticSpec> make_synthetic_spec(const std::map<std::string, std::string>& values);

// Parses "name=value,name=value,...". A flag's value may be omitted.
Result<pb::SyntheticSpec> parse_synthetic_spec(std::string_view text);

}  // namespace spotps::data
