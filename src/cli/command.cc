#include "cli/command.h"

namespace spotps::cli {

void set_command_action(CLI::App& command, std::function<Status()> action) {
  command.callback([&command, action = std::move(action)] {
    const Status status = action();
    if (status.ok()) return;
    fmt::print(stderr, "spotps {}: error: {}\n", command.get_name(), status.message());
    throw CLI::RuntimeError(1);
  });
}

}  // namespace spotps::cli
