#include "cli/launcher/local_cluster.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace spotps::cli {
namespace {

constexpr int kFailureDelayMs = 500;

std::vector<pid_t> list_children() {
  std::vector<pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const auto pid = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    std::string line;
    if (pid == 0 || !std::getline(std::ifstream(entry->path() / "stat"), line, '\0')) continue;
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    char state = 0;
    pid_t parent_pid = 0;
    if (fields >> state >> parent_pid && parent_pid == ::getpid()) children.push_back(pid);
  }
  return children;
}

// Requires that this process is a subreaper: each generation of orphans becomes its children.
void kill_descendants() {
  for (auto children = list_children(); !children.empty(); children = list_children()) {
    for (const pid_t pid : children) ::kill(pid, SIGKILL);
    for (const pid_t pid : children) ::waitpid(pid, nullptr, 0);
  }
}

void block_stop_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGINT);
  ::sigaddset(&signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// Returns a descriptor that is readable once SIGINT or SIGTERM has arrived. A signal mask would not
// cover the threads that the planning has left running.
int catch_stop_signals() {
  static const int descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) { ::eventfd_write(descriptor, 1); };
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
  return descriptor;
}

[[noreturn]] void run_supervisor(const LaunchOptions& options, std::vector<NodeDescription> nodes,
                                 const JobProgress& progress, int control_socket) {
  block_stop_signals();
  ::setsid();  // Signals to the process group or the terminal of `train` must not reach it.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ::prctl(PR_SET_NAME, "node-supervisor");
  const Status status = supervise_nodes(options, std::move(nodes), progress, control_socket);
  if (!status.ok()) {
    // Nodes also fail because the job has failed, and `train` must learn that from a coordinator.
    pollfd control{.fd = control_socket, .events = POLLIN};
    ::poll(&control, 1, kFailureDelayMs);
  }
  kill_descendants();
  ::send(control_socket, status.message().data(), status.message().size(), MSG_NOSIGNAL);
  ::_exit(0);
}

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(
    const LaunchOptions& options, std::optional<base::DirectoryLock>& caller_lock) {
  ASSIGN_OR_RETURN(auto nodes, describe_nodes(options));
  std::unique_ptr<LocalCluster> cluster(new LocalCluster());
  void* shared_memory = ::mmap(nullptr, sizeof(JobProgress), PROT_READ | PROT_WRITE,
                               MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared_memory == MAP_FAILED) return make_errno_error("map", "shared memory");
  cluster->progress_ = new (shared_memory) JobProgress();

  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit statuses.
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_error("create", "a socket pair");
  }
  cluster->control_socket_ = sockets[0];
  cluster->supervisor_pid_ = ::fork();
  if (cluster->supervisor_pid_ < 0) return make_errno_error("start", "the supervisor process");
  if (cluster->supervisor_pid_ == 0) {
    ::close(sockets[0]);
    caller_lock.reset();
    run_supervisor(options, std::move(nodes), *cluster->progress_, sockets[1]);
  }
  ::close(sockets[1]);
  return cluster;
}

void LocalCluster::begin_job() {
  const int signal_descriptor = catch_stop_signals();
  ::send(control_socket_, "", 1, MSG_NOSIGNAL);
  monitor_thread_ = std::thread(&LocalCluster::monitor_supervisor, this, signal_descriptor);
}

LocalCluster::~LocalCluster() {
  static_cast<void>(stop());
  if (control_socket_ >= 0) ::close(control_socket_);
  if (progress_ != nullptr) ::munmap(progress_, sizeof(JobProgress));
}

Status LocalCluster::stop() {
  ::shutdown(control_socket_, SHUT_WR);
  if (monitor_thread_.joinable()) monitor_thread_.join();
  if (supervisor_pid_ > 0) monitor_supervisor(/*signal_descriptor=*/-1);
  return stop_reason_.empty() ? Status() : Status(ErrorCode::kAborted, stop_reason_);
}

// Returns when the supervisor has exited.
void LocalCluster::monitor_supervisor(int signal_descriptor) {
  std::array<pollfd, 2> descriptors = {{{control_socket_, POLLIN}, {signal_descriptor, POLLIN}}};
  while (::poll(descriptors.data(), descriptors.size(), -1) < 0) {
  }
  const bool is_interrupted = descriptors[1].revents != 0;
  stop_source_.request_stop();
  std::array<char, 4096> buffer{};
  for (ssize_t count; (count = ::read(control_socket_, buffer.data(), buffer.size())) > 0;) {
    stop_reason_.append(buffer.data(), count);
  }
  int wait_status = 0;
  ::waitpid(std::exchange(supervisor_pid_, 0), &wait_status, 0);
  if (wait_status != 0)
    stop_reason_ = "the supervisor process " + base::describe_wait_status(wait_status);
  if (is_interrupted) stop_reason_ = "interrupted; the same command resumes the job";
}

}  // namespace spotps::cli
