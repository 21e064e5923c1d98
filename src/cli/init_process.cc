#include "cli/init_process.h"

#include <unistd.h>

#include <csignal>

namespace spotps::cli {
namespace {

void exit_on_signal(int signal_number) {
  // A worker's handler calls the one that it replaced, and must then go on to drain.
  struct sigaction current_action = {};
  ::sigaction(signal_number, nullptr, &current_action);
  if (current_action.sa_handler == exit_on_signal) ::_exit(128 + signal_number);
}

}  // namespace

void emulate_default_signal_actions() {
  if (::getpid() != 1) return;
  std::signal(SIGINT, exit_on_signal);
  std::signal(SIGTERM, exit_on_signal);
}

}  // namespace spotps::cli
