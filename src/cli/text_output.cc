#include "cli/text_output.h"

#include <unistd.h>

#include <cerrno>
#include <csignal>

namespace spotps::cli {

Status write_standard_output(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDOUT_FILENO, text.data(), text.size());
    if (count >= 0) {
      text.remove_prefix(count);
    } else if (errno == EPIPE) {
      return make_error(ErrorCode::kAborted, "the reader closed standard output");
    } else if (errno != EINTR) {
      return make_errno_error("write", "standard output");
    }
  }
  return {};
}

Status exit_if_output_closed(const Status& status) {
  if (status.code() != ErrorCode::kAborted) return status;
  std::signal(SIGPIPE, SIG_DFL);
  std::raise(SIGPIPE);
  return status;
}

}  // namespace spotps::cli
