#include "base/temporary_directory.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>

#include "base/environment.h"
#include "base/file_system.h"

namespace spotps::base {

TemporaryDirectory::TemporaryDirectory(const std::string& path_prefix) : creator_pid_(::getpid()) {
  creation_status_ = create_directory(path_prefix);
  if (creation_status_.ok()) start_remover();
}

TemporaryDirectory::~TemporaryDirectory() {
  // A forked process shares the directory, and leaves it to the creator.
  if (!path_.empty() && ::getpid() == creator_pid_) {
    static_cast<void>(get_posix_file_system().remove_path(path_));
    // A forked process may keep the pipe open. A remover that has exited may have been reaped.
    if (remover_pid_ != 0 && ::waitpid(remover_pid_, nullptr, WNOHANG) == 0) {
      ::kill(remover_pid_, SIGKILL);
      while (::waitpid(remover_pid_, nullptr, 0) < 0 && errno == EINTR) {
      }
    }
  }
  if (pipe_descriptor_ >= 0) ::close(pipe_descriptor_);
}

Status TemporaryDirectory::explain_error(const Status& status) const {
  if (status.ok() || creation_status_.ok()) return status;
  return make_error(status.code(), "{} ({})", status.message(), creation_status_.message());
}

std::string TemporaryDirectory::get_default_prefix() {
  return get_environment_value({"TMPDIR"}, "/tmp") + "/spotps-";
}

Status TemporaryDirectory::create_directory(const std::string& path_prefix) {
  std::error_code error;
  std::string path = std::filesystem::absolute(path_prefix + "XXXXXX", error);
  const std::string parent_directory = std::filesystem::path(path).parent_path();
  RETURN_IF_ERROR(get_posix_file_system().create_directories(parent_directory));
  if (::mkdtemp(path.data()) == nullptr) {
    return make_errno_error("create a temporary directory in", parent_directory);
  }
  path_ = path;
  return {};
}

// Without a remover, the directory outlives only a process that is killed.
void TemporaryDirectory::start_remover() {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) return;
  pipe_descriptor_ = descriptors[1];
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, descriptors[0], STDIN_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDOUT_FILENO);
  // Signals to the process group or the terminal must not reach it, and a service manager sends
  // SIGTERM to every process of a unit.
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const std::array<const char*, 5> arguments = {
      "sh", "-c", R"(trap '' HUP INT TERM; read -r line; command -p rm -rf -- "$0")", path_.c_str(),
      nullptr};
  std::array<char*, 1> environment = {nullptr};
  if (::posix_spawn(&remover_pid_, "/bin/sh", &actions, &attributes,
                    const_cast<char* const*>(arguments.data()), environment.data()) != 0) {
    remover_pid_ = 0;
  }
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  ::close(descriptors[0]);
}

}  // namespace spotps::base
