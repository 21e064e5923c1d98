#pragma once

#include <cstdint>
#include <string_view>
#include <variant>

namespace spotps::data {

// A cell or a list element; std::monostate is null. A typed value has the key of its text.
using Cell = std::variant<std::monostate, std::string_view, bool, int64_t, uint64_t, float, double>;

// How a file stores a column, as far as that affects its keys.
enum class StoredKind : uint8_t {
  kScalar,  // Text, or a type whose values are exact.
  kFloat,
  kDouble,
  kList,
  kFractionList,  // Of floating-point numbers, or of decimals with a scale.
};

}  // namespace spotps::data
