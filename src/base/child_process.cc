#include "base/child_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/environment.h"
#include "base/file_system.h"

namespace spotps::base {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr size_t kLogTailLineCount = 8;
constexpr size_t kMaxLogTailLineLength = 400;

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec, so it may make only async-signal-safe calls.
[[noreturn]] void execute_child(pid_t parent_pid, int log_descriptor, char* const* arguments,
                                char* const* variables) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) ::_exit(kExecFailureStatus);
  ::setpgid(0, 0);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(log_descriptor, STDOUT_FILENO);
  ::dup2(log_descriptor, STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    ::signal(signal_number, SIG_DFL);
  }
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::execve(arguments[0], arguments, variables);
  ::_exit(kExecFailureStatus);
}

}  // namespace

Environment read_environment() {
  Environment environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (const char* separator = std::strchr(*entry, '=')) {
      environment.emplace(std::string(*entry, separator - *entry), separator + 1);
    }
  }
  return environment;
}

Result<std::string> find_executable(const std::string& name) {
  std::istringstream directories(get_environment_value({"PATH"}, "/usr/bin:/bin"));
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::filesystem::path path = std::filesystem::path(directory) / name;
    std::error_code error;
    if (std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0) {
      return path.string();
    }
  }
  return make_error(ErrorCode::kNotFound, "{} is not in PATH ({})", name, directories.str());
}

Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                            const Environment& environment, const std::string& log_path) {
  std::vector<std::string> variables;
  for (const auto& [name, value] : environment) {
    variables.push_back(fmt::format("{}={}", name, value));
  }
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  const std::vector<char*> variable_pointers = make_pointer_array(variables);
  const int log_descriptor =
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  if (log_descriptor < 0) return make_errno_error("open", log_path);

  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid == 0) {
    execute_child(parent_pid, log_descriptor, argument_pointers.data(), variable_pointers.data());
  }
  Result<pid_t> result = pid;
  if (pid < 0) result = make_errno_error("start", arguments.front());
  ::close(log_descriptor);
  return result;
}

Result<std::string> capture_output(const std::vector<std::string>& arguments,
                                   const Environment& environment) {
  const int descriptor = ::memfd_create("output", MFD_CLOEXEC);
  if (descriptor < 0) return make_errno_error("create", "a memory file");
  const absl::Cleanup close_descriptor = [descriptor] { ::close(descriptor); };
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  ASSIGN_OR_RETURN(const pid_t pid, spawn_process(arguments, environment, path));
  while (::waitpid(pid, nullptr, 0) < 0 && errno == EINTR) {
  }
  return get_posix_file_system().read_file(path);
}

std::string describe_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(wait_status),
                     ::strsignal(WTERMSIG(wait_status)));
}

bool is_killed_externally(int wait_status) {
  constexpr std::array kSignals = {SIGKILL, SIGTERM, SIGINT, SIGHUP};
  return WIFSIGNALED(wait_status) && std::ranges::count(kSignals, WTERMSIG(wait_status)) > 0;
}

std::string read_log_tail(const std::string& log_path) {
  std::ifstream log(log_path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("    " + line.substr(0, kMaxLogTailLineLength));
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  if (lines.empty()) return fmt::format("{} is empty", log_path);
  return fmt::format("{} ends with:\n{}", log_path, fmt::join(lines, "\n"));
}

}  // namespace spotps::base
