#pragma once

namespace spotps::cli {

// The kernel discards a signal that PID 1 of a container does not handle. In such a process, makes
// SIGINT and SIGTERM exit with status 128 + the signal number, unless a command handles them.
void emulate_default_signal_actions();

}  // namespace spotps::cli
