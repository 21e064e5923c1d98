#include "base/errors.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/text_format.h"

namespace spotps {

Status make_errno_error(std::string_view action, std::string_view path) {
  const int error_number = errno;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    "cannot {} {}: {}", action, path,
                    std::generic_category().message(error_number));
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  base::print_diagnostic("{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace spotps
