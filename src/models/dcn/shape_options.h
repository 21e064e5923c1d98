#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace spotps::models::dcn {

// An unset size is the initial model's, or else the default.
struct ShapeOptions {
  std::optional<uint32_t> embedding_dimension;
  std::optional<uint32_t> cross_layer_count;
  std::optional<uint32_t> cross_rank;
  std::optional<std::string> hidden_units;  // Counts, separated by commas.
};

}  // namespace spotps::models::dcn
