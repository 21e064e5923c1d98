#pragma once

#include <cstdint>
#include <string_view>
#include <variant>

namespace spotps::data {

// A cell or a list element; std::monostate is null. A typed value has the key of its text.
using Cell = std::variant<std::monostate, std::string_view, bool, int64_t, uint64_t, float, double>;

}  // namespace spotps::data
