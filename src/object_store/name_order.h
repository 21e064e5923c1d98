#pragma once

#include <string_view>

namespace spotps::object_store {

// A strict total order on paths and URLs: by component, with runs of digits compared as numbers, so
// that hour=2 precedes hour=10. Names that differ only in leading zeros are compared bytewise.
bool precedes_in_name_order(std::string_view left, std::string_view right);

}  // namespace spotps::object_store
