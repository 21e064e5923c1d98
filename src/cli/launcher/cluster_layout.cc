#include "cli/launcher/cluster_layout.h"

#include <filesystem>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/background_threads.h"
#include "base/file_system.h"
#include "base/free_memory.h"
#include "etcd/member_addresses.h"
#include "net/tcp_transport.h"

namespace spotps::cli {
namespace {

// Version 2 has the fields of 1. It keeps `train` of releases before 0.6.0 from starting the nodes.
constexpr int kLayoutVersion = 2;
constexpr int kMaxAllocationCount = 20;
constexpr uint16_t kServerPortOffset = 1;

std::string format_host(const ClusterLayout& layout, uint32_t offset) {
  const uint32_t address = layout.base_address + 1 + offset;
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255,
                     address & 255);
}

std::string format_server_address(const ClusterLayout& layout, uint32_t index) {
  return fmt::format("{}:{}", format_host(layout, index), layout.base_port + kServerPortOffset);
}

// A listener on all interfaces is the only likely conflict, so the first machine stands for all.
Status check_ports_free(const ClusterLayout& layout) {
  const std::string coordinator = get_coordinator_addresses(layout).front();
  for (const std::string& address :
       {coordinator, format_server_address(layout, 0),
        etcd::derive_address(coordinator, etcd::MemberPort::kEtcdClient),
        etcd::derive_address(coordinator, etcd::MemberPort::kEtcdPeer),
        etcd::derive_address(coordinator, etcd::MemberPort::kMembership)}) {
    net::EventLoop loop;
    ASSIGN_OR_RETURN(const auto transport, net::TcpTransport::create(loop, ""));
    RETURN_IF_ERROR(transport->listen(address).status());
  }
  return {};
}

// Divides the cores among the process_count processes of one role.
std::string make_threads_option(uint32_t index, uint32_t process_count) {
  constexpr uint32_t kMaxThreadCount = 64;  // Both roles accept this many.
  return fmt::format("--threads={}", std::clamp((base::get_cpu_count() + index) / process_count, 1U,
                                                kMaxThreadCount));
}

class NodeDescriber {
 public:
  NodeDescriber(const LaunchOptions& options, std::string executable)
      : options_(options),
        executable_(std::move(executable)),
        coordinator_addresses_(get_coordinator_addresses(options.layout)),
        coordinator_list_(fmt::to_string(fmt::join(coordinator_addresses_, ","))) {}

  NodeDescription describe_coordinator(uint32_t index) const {
    NodeDescription node = describe_node("coordinator", index, index);
    node.environment.merge(base::Environment(options_.coordinator_environment));
    node.data_directory = make_data_directory("coordinator", index);
    node.etcd_data_directory = make_data_directory("etcd", index);
    node.command.insert(
        node.command.end(),
        {"--listen", coordinator_addresses_[index], "--data-directory", node.data_directory,
         "--etcd-data-directory", node.etcd_data_directory, "--etcd-authority",
         get_credentials_parent_directory(options_) + "/coordinator",
         fmt::format("--outage-timeout-ms={}", options_.outage_timeout_ms),
         fmt::format("--etcd-restart-delay-ms={}", options_.restart_delay_ms)});
    return node;
  }

  NodeDescription describe_server(uint32_t index) const {
    NodeDescription node = describe_node("server", index, index);
    node.data_directory = make_data_directory("server", index);
    node.command.insert(
        node.command.end(),
        {"--listen", format_server_address(options_.layout, index), "--data-directory",
         node.data_directory, "--name", fmt::format("server-{}", index), "--machine",
         fmt::format("machine-{}", index),
         fmt::format("--checkpoint-interval-ms={}", options_.checkpoint_interval_ms),
         make_threads_option(index, options_.layout.server_count)});
    return node;
  }

  NodeDescription describe_worker(uint32_t index) const {
    const uint32_t machine_count =
        std::max(options_.layout.coordinator_count, options_.layout.server_count);
    NodeDescription node = describe_node("worker", index, machine_count + index);
    const std::string name = fmt::format("worker-{}", index);
    node.environment["SPOTPS_WORKER_NAME"] = name;
    node.environment["SPOTPS_INPUT_MEMORY_SHARE"] = std::to_string(input_memory_share_);
    if (!options_.worker_command.empty()) {
      // bash executes a simple command without forking, so the worker itself has the listed PID.
      const char* shell = std::filesystem::exists("/bin/bash") ? "/bin/bash" : "/bin/sh";
      node.command = {shell, "-c", options_.worker_command};
      return node;
    }
    node.command.insert(node.command.end(),
                        {"--name", name, make_threads_option(index, options_.worker_count)});
    return node;
  }

 private:
  NodeDescription describe_node(const std::string& role, uint32_t index,
                                uint32_t address_offset) const {
    const std::string host = format_host(options_.layout, address_offset);
    const std::string zone =
        options_.zone_count == 0 ? "" : fmt::format("zone-{}", index % options_.zone_count);
    return {.role = role,
            .index = index,
            .address = host,
            .zone = zone,
            .log_path = fmt::format("{}/logs/{}-{}.log", options_.output_directory, role, index),
            .command = {executable_, role, "--coordinators", coordinator_list_},
            .environment = {{"SPOTPS_COORDINATORS", coordinator_list_},
                            {"SPOTPS_CREDENTIALS", get_credentials_directory(options_, role)},
                            {"SPOTPS_SOURCE_ADDRESS", host},
                            {"SPOTPS_ZONE", zone},
                            {"SPOTPS_CONFIG", ""}}};
  }

  std::string make_data_directory(std::string_view role, uint32_t index) const {
    return fmt::format("{}/{}-{}", get_state_directory(options_.output_directory), role, index);
  }

  const LaunchOptions& options_;
  const std::string executable_;
  const std::vector<std::string> coordinator_addresses_;
  const std::string coordinator_list_;
  // Each worker inherits its own RLIMIT_AS and RLIMIT_DATA, so those are not divided.
  const uint64_t input_memory_share_ =
      base::measure_shared_free_memory() / 2 / std::max(options_.worker_count, 1U);
};

}  // namespace

Result<ClusterLayout> allocate_layout(uint32_t coordinator_count, uint32_t server_count) {
  std::random_device random;
  std::uniform_int_distribution<uint32_t> block(1 << 8, 250 << 8);
  std::uniform_int_distribution<uint16_t> port(10000, 16000);  // Below the ephemeral ports.
  for (int attempt_count = 1;; ++attempt_count) {
    const ClusterLayout layout{.base_address = 127U << 24 | block(random) << 8,
                               .base_port = port(random),
                               .coordinator_count = coordinator_count,
                               .server_count = server_count};
    const Status status = check_ports_free(layout);
    if (status.ok()) return layout;
    if (attempt_count == kMaxAllocationCount) return status;
  }
}

Status write_layout(const std::string& path, const ClusterLayout& layout) {
  const nlohmann::json document = {{"version", kLayoutVersion},
                                   {"base_address", layout.base_address},
                                   {"base_port", layout.base_port},
                                   {"coordinator_count", layout.coordinator_count},
                                   {"server_count", layout.server_count}};
  return base::get_posix_file_system().write_file_atomically(path, document.dump(2) + "\n");
}

Result<ClusterLayout> read_layout(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, base::get_posix_file_system().read_file(path));
  try {
    const auto document = nlohmann::json::parse(text);
    if (document.at("version") > kLayoutVersion) {
      return make_error(ErrorCode::kFailedPrecondition, "{} has version {}; expected at most {}",
                        path, document.at("version").dump(), kLayoutVersion);
    }
    return ClusterLayout{document.at("base_address"), document.at("base_port"),
                         document.at("coordinator_count"), document.at("server_count")};
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kDataLoss, "cannot parse {}: {}", path, error.what());
  }
}

std::vector<std::string> get_coordinator_addresses(const ClusterLayout& layout) {
  std::vector<std::string> addresses;
  for (uint32_t index = 0; index < layout.coordinator_count; ++index) {
    addresses.push_back(fmt::format("{}:{}", format_host(layout, index), layout.base_port));
  }
  return addresses;
}

std::string get_state_directory(const std::string& output_directory) {
  return output_directory + "/cluster";
}

std::string get_credentials_parent_directory(const LaunchOptions& options) {
  return get_state_directory(options.output_directory) + "/credentials";
}

std::string get_credentials_directory(const LaunchOptions& options, std::string_view role) {
  if (!options.uses_tls) return {};
  return fmt::format("{}/{}", get_credentials_parent_directory(options), role);
}

Result<std::vector<NodeDescription>> describe_nodes(const LaunchOptions& options) {
  std::error_code error;
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_errno_error("resolve", "/proc/self/exe");
  const NodeDescriber describer(options, executable);
  std::vector<NodeDescription> nodes;
  for (uint32_t index = 0; index < options.layout.coordinator_count; ++index) {
    nodes.push_back(describer.describe_coordinator(index));
  }
  for (uint32_t index = 0; index < options.layout.server_count; ++index) {
    nodes.push_back(describer.describe_server(index));
  }
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    nodes.push_back(describer.describe_worker(index));
  }
  return nodes;
}

}  // namespace spotps::cli
