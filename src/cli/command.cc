#include "cli/command.h"

#include "base/text_format.h"
#include "submit/job_errors.h"

namespace spotps::cli {
namespace {

int get_exit_status(const Status& error) {
  if (error.code() == submit::kModelRejected) return 3;
  if (error.code() == submit::kJobPaused) return 4;
  if (error.code() == submit::kJobCancelled) return 5;
  if (error.code() == submit::kOtherJobUnfinished) return 6;
  return 1;
}

}  // namespace

int report_error(const std::string& command_name, const Status& error) {
  base::print_diagnostic("spotps {}: error: {}\n", command_name, error.message());
  return get_exit_status(error);
}

void set_command_action(CLI::App& command, std::function<Status()> action) {
  command.callback([&command, action = std::move(action)] {
    const Status status = action();
    if (status.ok()) return;
    throw CLI::RuntimeError(report_error(command.get_name(), status));
  });
}

}  // namespace spotps::cli
