#pragma once

#include <string>

namespace spotps::base {

// Three significant digits: "950", "12.3k", "4.10M", "3.00G".
std::string format_count(double count);

// "4.2s", "3m05s", "1h02m".
std::string format_seconds(double seconds);

// Replaces control characters, so that a peer's text cannot drive the terminal.
std::string escape_for_terminal(std::string text);

}  // namespace spotps::base
