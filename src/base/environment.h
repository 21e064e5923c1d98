#pragma once

#include <cstdlib>
#include <initializer_list>
#include <string>

namespace spotps::base {

// Returns the value of the first variable in names that is set and not empty, or default_value.
inline std::string get_environment_value(std::initializer_list<const char*> names,
                                         const char* default_value = "") {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return default_value;
}

}  // namespace spotps::base
