#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string>

namespace spotps::base {

// Three significant digits: "950", "12.3k", "4.10M", "3.00G".
std::string format_count(double count);

// "4.2s", "3m05s", "1h02m".
std::string format_seconds(double seconds);

// Replaces control characters, so that a peer's text cannot drive the terminal.
std::string escape_for_terminal(std::string text);

// Unlike fmt::print, ignores a failed write, which must not change a command's exit status.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace spotps::base
