#pragma once

#include <string_view>

#include "base/errors.h"

namespace spotps::cli {

// Writes text to standard output, unbuffered. Returns kAborted if the reader has closed the pipe.
Status write_standard_output(std::string_view text);

// Ends the process by SIGPIPE if status is kAborted, so that `| head` prints no error. Otherwise
// returns status.
Status exit_if_output_closed(const Status& status);

}  // namespace spotps::cli
