#include <fcntl.h>
#include <malloc.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "cli/command.h"
#include "cli/configuration_file.h"
#include "cli/heap_retention.h"
#include "cli/init_process.h"
#include "object_store/read_buffer.h"

int main(int argc, char** argv) {
  // The next file or socket would take the place of a closed standard error, and receive the log.
  if (fcntl(STDERR_FILENO, F_GETFD) < 0) {
    const int descriptor = open("/dev/null", O_WRONLY);
    if (descriptor >= 0 && descriptor != STDERR_FILENO) {
      dup2(descriptor, STDERR_FILENO);
      close(descriptor);
    }
  }
  std::signal(SIGPIPE, SIG_IGN);
  spotps::cli::emulate_default_signal_actions();
  // Servers and coordinators hold a connection to every worker.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  spotps::cli::set_heap_retention(true);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("spotps"));
  // On a terminal a log line first erases the progress display's line.
  spdlog::set_pattern(std::string(isatty(STDERR_FILENO) ? "\r\033[K" : "") + "%H:%M:%S.%e %l %v");
  spdlog::cfg::load_env_levels();

  // A command's samples and scans of its input overlap.
  const auto read_buffer = spotps::object_store::ReadBuffer::get_shared_buffer();
  CLI::App app("A parameter server for training on spot machines.", "spotps");
  app.set_version_flag("--version", SPOTPS_VERSION);
  app.require_subcommand(1);
  spotps::cli::add_train_command(app);
  spotps::cli::add_worker_command(app);
  spotps::cli::add_coordinator_command(app);
  spotps::cli::add_init_command(app);
  spotps::cli::add_ready_command(app);
  spotps::cli::add_recover_command(app);
  spotps::cli::add_server_command(app);
  spotps::cli::add_submit_command(app);
  spotps::cli::add_status_command(app);
  spotps::cli::add_cancel_command(app);
  spotps::cli::add_drain_server_command(app);
  spotps::cli::add_predict_command(app);
  spotps::cli::add_evaluate_command(app);
  spotps::cli::add_export_command(app);
  spotps::cli::add_generate_command(app);
  spotps::cli::add_convert_command(app);
  spotps::cli::add_schema_command(app);

  return spotps::cli::run_command_line(app, argc, argv);
}
