#include "cli/launcher/node_supervisor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/executor.h"
#include "base/file_system.h"
#include "etcd/member_options.h"
#include "rpc/timing.h"

namespace spotps::cli {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr int kPollIntervalMs = 10;
// After this many consecutive failures a node is not restarted.
constexpr int kMaxFailureCount = 3;
constexpr int kMaxWorkerFailureCount = 5;
constexpr base::Duration kMinFailureRestartDelay = 200ms;
// A user's worker may have work to do after its last unit.
constexpr base::Duration kCustomWorkerExitTimeout = 10s;
// Nodes also exit because the job has failed, which `train` learns a little later.
constexpr base::Duration kWarningDelay = 1s;

struct Node : NodeDescription {
  pid_t pid = 0;  // Of the latest process, which may have ended.
  pid_t etcd_pid = 0;
  bool is_running = false;
  bool is_paused = false;
  bool is_abandoned = false;
  base::TimePoint start_time;
  uint64_t start_unit_count = 0;
  std::optional<base::TimePoint> restart_time;
  int failure_count = 0;

  bool is_worker() const { return role == "worker"; }
};

// Returns whether the shell could not find or execute the command.
bool is_command_unusable(int wait_status) {
  return WIFEXITED(wait_status) &&
         (WEXITSTATUS(wait_status) == 126 || WEXITSTATUS(wait_status) == 127);
}

class NodeSupervisor {
 public:
  NodeSupervisor(const LaunchOptions& options, std::vector<NodeDescription> descriptions,
                 const JobProgress& progress)
      : options_(options), progress_(progress) {
    for (NodeDescription& description : descriptions) nodes_.push_back({std::move(description)});
  }

  Status run(int control_socket) {
    RETURN_IF_ERROR(
        base::get_posix_file_system().create_directories(options_.output_directory + "/logs"));
    for (Node& node : nodes_) {
      if (!node.is_worker() || options_.worker_command.empty()) RETURN_IF_ERROR(start_node(node));
    }
    // LocalCluster::begin_job sends one byte.
    if (char byte = 0; ::read(control_socket, &byte, 1) != 1) return {};
    for (Node& node : nodes_) {
      if (node.pid == 0) RETURN_IF_ERROR(start_node(node));
    }
    pollfd control{.fd = control_socket, .events = POLLIN};
    do {
      RETURN_IF_ERROR(reap_children());
      for (Node& node : nodes_) {
        if (is_restart_due(node)) RETURN_IF_ERROR(start_node(node));
        if (!node.etcd_data_directory.empty()) read_etcd_pid(node);
      }
      if (std::exchange(has_new_process_, false)) RETURN_IF_ERROR(write_cluster_file());
      log_warnings(steady_clock::now() - kWarningDelay);
    } while (::poll(&control, 1, kPollIntervalMs) <= 0);
    if (progress_.is_sealed && !options_.worker_command.empty()) wait_for_workers();
    log_warnings(steady_clock::now());
    return {};
  }

 private:
  void queue_warning(std::string text) {
    warnings_.emplace_back(steady_clock::now(), std::move(text));
  }

  // Logs the warnings that were queued by end_time.
  void log_warnings(base::TimePoint end_time) {
    for (; !warnings_.empty() && warnings_.front().first <= end_time; warnings_.pop_front()) {
      if (!progress_.has_failed) spdlog::warn("{}", warnings_.front().second);
    }
  }

  bool is_restart_due(const Node& node) const {
    return node.restart_time && steady_clock::now() >= *node.restart_time &&
           !(node.is_worker() && progress_.is_sealed);
  }

  Status start_node(Node& node) {
    base::Environment environment = inherited_environment_;
    for (const auto& [name, value] : node.environment) {
      environment[name] = value;
      if (value.empty()) environment.erase(name);
    }
    if (!node.etcd_data_directory.empty()) {
      RETURN_IF_ERROR(
          base::get_posix_file_system().remove_path(node.data_directory + etcd::kEtcdPidFile));
    }
    ASSIGN_OR_RETURN(node.pid, base::spawn_process(node.command, environment, node.log_path));
    node.is_running = true;
    node.is_paused = false;
    node.restart_time.reset();
    node.start_time = steady_clock::now();
    node.start_unit_count = progress_.committed_unit_count;
    has_new_process_ = true;
    return {};
  }

  void read_etcd_pid(Node& node) {
    pid_t pid = 0;
    if (node.is_running && std::ifstream(node.data_directory + etcd::kEtcdPidFile) >> pid &&
        pid != node.etcd_pid) {
      node.etcd_pid = pid;
      has_new_process_ = true;
    }
  }

  Status reap_children() {
    int wait_status = 0;
    for (pid_t pid; (pid = ::waitpid(-1, &wait_status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
      const auto node = std::ranges::find_if(
          nodes_, [pid](const Node& entry) { return entry.is_running && entry.pid == pid; });
      if (node == nodes_.end()) continue;  // An orphaned descendant.
      node->is_paused = WIFSTOPPED(wait_status);
      if (WIFSTOPPED(wait_status) || WIFCONTINUED(wait_status)) continue;
      node->is_running = false;
      ::kill(-pid, SIGKILL);  // The rest of its process group.
      RETURN_IF_ERROR(handle_exit(*node, wait_status));
    }
    return {};
  }

  // A worker exits with status 0 after a revocation warning, and a user's worker may exit for any
  // reason, so a worker's exit is a failure only if the job made no progress during its life.
  bool is_failure(const Node& node, int wait_status) const {
    if (base::is_killed_externally(wait_status)) return false;
    if (!node.is_worker()) return wait_status != 0;
    if (progress_.is_sealed || progress_.committed_unit_count != node.start_unit_count)
      return false;
    return wait_status != 0 || (!options_.worker_command.empty() && node.start_unit_count == 0);
  }

  Status handle_exit(Node& node, int wait_status) {
    const std::string description =
        fmt::format("{} {} {}", node.role, node.index, base::describe_wait_status(wait_status));
    const bool has_failed = is_failure(node, wait_status);
    const bool is_expected = wait_status == 0 || base::is_killed_externally(wait_status);
    spdlog::debug("{}", description);
    if (!is_expected) queue_warning(fmt::format("{}; see {}", description, node.log_path));
    if (!has_failed ||
        (!node.is_worker() && steady_clock::now() - node.start_time > rpc::kRecoveryTimeout)) {
      node.failure_count = 0;
    }
    base::Duration delay = std::chrono::milliseconds(options_.restart_delay_ms);
    if (has_failed) {
      const int max_count = node.is_worker() ? kMaxWorkerFailureCount : kMaxFailureCount;
      if (++node.failure_count == max_count || delay < 0s || is_command_unusable(wait_status)) {
        return abandon_node(node, description);
      }
      delay = std::max(delay, kMinFailureRestartDelay);
    }
    if (delay >= 0s) node.restart_time = steady_clock::now() + delay;
    return {};
  }

  // Returns an error unless the other nodes of its role suffice.
  Status abandon_node(Node& node, const std::string& description) {
    node.is_abandoned = true;
    const auto remaining_count = std::ranges::count_if(nodes_, [&node](const Node& other) {
      return other.role == node.role && !other.is_abandoned;
    });
    const bool can_continue =
        node.is_worker() ? remaining_count > 0 : remaining_count >= 2 && progress_.has_started;
    if (can_continue) {
      queue_warning(fmt::format("{} {} keeps failing and is not restarted", node.role, node.index));
      return {};
    }
    return make_error(ErrorCode::kAborted, "{}, and the job cannot continue without it; {}",
                      description, base::read_log_tail(node.log_path));
  }

  void wait_for_workers() {
    const base::TimePoint deadline = steady_clock::now() + kCustomWorkerExitTimeout;
    const auto is_finishing = [](const Node& node) {
      return node.is_worker() && node.is_running && !node.is_paused;
    };
    while (reap_children().ok() && std::ranges::any_of(nodes_, is_finishing) &&
           steady_clock::now() < deadline) {
      ::poll(nullptr, 0, kPollIntervalMs);
    }
  }

  nlohmann::ordered_json list_processes() const {
    auto processes = nlohmann::ordered_json::array();
    for (const Node& node : nodes_) {
      nlohmann::ordered_json entry = {
          {"role", node.role}, {"index", node.index}, {"pid", node.pid}, {"address", node.address}};
      if (!node.zone.empty()) entry["zone"] = node.zone;
      if (node.etcd_pid != 0) {
        nlohmann::ordered_json& etcd_entry = processes.emplace_back(entry);
        etcd_entry.update({{"role", "etcd"},
                           {"pid", node.etcd_pid},
                           {"data_directory", node.etcd_data_directory},
                           {"log", node.data_directory + etcd::kEtcdLogFile}});
      }
      if (!node.is_worker()) entry["data_directory"] = node.data_directory;
      entry["log"] = node.log_path;
      entry["command"] = node.command;
      processes.push_back(std::move(entry));
    }
    return processes;
  }

  // The file describes running processes, so it is not synced.
  Status write_cluster_file() const {
    nlohmann::ordered_json cluster = {
        {"coordinators",
         fmt::to_string(fmt::join(get_coordinator_addresses(options_.layout), ","))},
        {"train_pid", train_pid_}};
    if (options_.uses_tls) cluster["credentials"] = get_credentials_directory(options_, "operator");
    cluster["processes"] = list_processes();
    const std::string path = options_.output_directory + "/cluster.json";
    std::ofstream file(path + ".tmp");
    file << cluster.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
    file.close();
    if (!file) return make_errno_error("write", path + ".tmp");
    return base::get_posix_file_system().rename_path(path + ".tmp", path);
  }

  const LaunchOptions& options_;
  const JobProgress& progress_;
  const base::Environment inherited_environment_ = base::read_environment();
  const pid_t train_pid_ = ::getppid();
  std::vector<Node> nodes_;
  std::deque<std::pair<base::TimePoint, std::string>> warnings_;
  bool has_new_process_ = false;
};

}  // namespace

Status supervise_nodes(const LaunchOptions& options, std::vector<NodeDescription> descriptions,
                       const JobProgress& progress, int control_socket) {
  return NodeSupervisor(options, std::move(descriptions), progress).run(control_socket);
}

}  // namespace spotps::cli
