#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <ctime>

#include "base/directory_lock.h"
#include "base/file_system.h"
#include "cli/command.h"
#include "cli/connection_options.h"
#include "cli/dashboard_option.h"
#include "cli/outage_option.h"
#include "coordinator/coordinator_node.h"
#include "coordinator/log/stored_values.h"
#include "etcd/etcd_executable.h"
#include "etcd/etcd_store.h"
#include "etcd/host/membership_service.h"
#include "etcd/host/supervisor_thread.h"
#include "etcd/member_addresses.h"
#include "migration/legacy_etcd_log.h"
#include "models/unit_description.h"
#include "net/address.h"
#include "net/certificates.h"
#include "protocol/messaging.h"

namespace spotps::cli {
namespace {

using namespace std::chrono_literals;

// The previous process may still be exiting.
constexpr base::Duration kLockTimeout = 3s;
// Other users of an existing etcd may watch or read recent revisions.
constexpr base::Duration kSharedHistoryRetention = 5min;

struct CoordinatorArguments {
  ConnectionOptions connection;
  std::string listen_address;
  std::string advertised_address;
  std::string data_directory;
  std::string dashboard_address;
  int outage_timeout_ms = 0;
  std::string etcd_data_directory;
  int etcd_election_timeout_ms = 500;
  int etcd_restart_delay_ms = 0;
  std::string etcd_authority_directory;
  std::string etcd_endpoints;
  std::string etcd_credentials_directory;
  std::string etcd_key_prefix = coordinator::CoordinatorOptions().key_prefix;
};

Result<coordinator::CoordinatorOptions> make_node_options(const CoordinatorArguments& arguments) {
  const std::vector<std::string>& addresses = arguments.connection.coordinator_addresses;
  const std::string& address = arguments.advertised_address.empty() ? arguments.listen_address
                                                                    : arguments.advertised_address;
  if (std::ranges::count(addresses, address) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--coordinators is {}; expected it to contain this coordinator's address {} "
                      "(--advertise, or else --listen) once",
                      fmt::join(addresses, ","), address);
  }
  return coordinator::CoordinatorOptions{
      .address = address,
      .coordinator_addresses = addresses,
      .key_prefix = arguments.etcd_key_prefix,
      .get_cpu_time = [] { return base::from_seconds(1.0 * std::clock() / CLOCKS_PER_SEC); },
      .get_disk_error =
          std::bind_front(etcd::describe_full_disk, arguments.etcd_data_directory.empty()
                                                        ? arguments.data_directory
                                                        : arguments.etcd_data_directory),
      .scheduler = {.outage_timeout = std::chrono::milliseconds(arguments.outage_timeout_ms),
                    .describe_unit_input = models::describe_unit_input}};
}

Status check_loopback(const std::vector<std::string>& addresses, std::string_view missing_option) {
  for (const std::string& address : addresses) {
    if (net::is_loopback_host(net::parse_address(address)->host)) continue;
    return make_error(ErrorCode::kPermissionDenied,
                      "{} is not a loopback address, so it requires {}", address, missing_option);
  }
  return {};
}

Result<etcd::EtcdStoreOptions> make_existing_store_options(const CoordinatorArguments& arguments) {
  ASSIGN_OR_RETURN(const auto endpoints, net::parse_address_list(arguments.etcd_endpoints));
  if (arguments.etcd_credentials_directory.empty()) {
    RETURN_IF_ERROR(check_loopback(endpoints, "--etcd-credentials"));
  }
  etcd::EtcdStoreOptions options{
      .endpoints = endpoints,
      .security = {arguments.etcd_credentials_directory, /*verifies_host_name=*/true},
      .history_retention = kSharedHistoryRetention};
  RETURN_IF_ERROR(etcd::check_endpoint_versions(options));
  return options;
}

// Concurrent requests can change the store's endpoint, so any member can be the damaged one.
void request_verification(const std::vector<std::string>& coordinator_addresses,
                          const std::string& credentials_directory) {
  pb::MembershipRequest request;
  request.set_needs_verification(true);
  for (const std::string& address : coordinator_addresses)
    static_cast<void>(etcd::fetch_member_report(address, credentials_directory, request));
}

etcd::EtcdStoreOptions make_own_store_options(const etcd::MemberOptions& member,
                                              const std::string& credentials_directory,
                                              const etcd::MemberSupervisor& supervisor) {
  std::vector<std::string> addresses = member.coordinator_addresses;
  std::rotate(addresses.begin(), std::ranges::find(addresses, member.address), addresses.end());
  etcd::EtcdStoreOptions options{
      .security = member.security,
      .supervised_member_count = static_cast<int>(addresses.size()),
      .check_identity =
          std::bind_front(&etcd::MemberIdentity::check_store_records, &supervisor.get_identity()),
      .on_damaged_read = std::bind_front(request_verification, addresses, credentials_directory)};
  for (const std::string& address : addresses) {
    options.endpoints.push_back(etcd::derive_address(address, etcd::MemberPort::kEtcdClient));
  }
  return options;
}

Status validate_member_arguments(const CoordinatorArguments& arguments) {
  const std::vector<std::string>& addresses = arguments.connection.coordinator_addresses;
  if (arguments.data_directory.empty()) {
    return {ErrorCode::kInvalidArgument, "--data-directory is required without --etcd-endpoints"};
  }
  if (addresses.size() != 1 && addresses.size() != 3) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--coordinators has {} addresses; expected 3 or 1 without --etcd-endpoints",
                      addresses.size());
  }
  if (arguments.connection.credentials_directory.empty()) {
    RETURN_IF_ERROR(check_loopback(addresses, "--credentials"));
  }
  RETURN_IF_ERROR(etcd::validate_member_addresses({arguments.listen_address}));
  return etcd::validate_member_addresses(addresses);
}

Result<pb::RaftPosition> commit_legacy_log(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto log_end, migration::commit_legacy_etcd_log(directory));
  pb::RaftPosition position;
  position.set_term(log_end.term);
  position.set_index(log_end.index);
  return position;
}

// Also issues the member's certificate.
Result<etcd::MemberOptions> prepare_member(const CoordinatorArguments& arguments,
                                           const coordinator::CoordinatorOptions& node_options) {
  ASSIGN_OR_RETURN(const std::string executable, etcd::find_etcd_executable());
  etcd::MemberOptions options{
      .executable = executable,
      .address = node_options.address,
      .listen_address = arguments.listen_address,
      .coordinator_addresses = node_options.coordinator_addresses,
      .coordinator_directory = arguments.data_directory,
      .data_directory = arguments.etcd_data_directory.empty() ? arguments.data_directory + "/etcd"
                                                              : arguments.etcd_data_directory,
      .election_timeout = std::chrono::milliseconds(arguments.etcd_election_timeout_ms),
      .restart_delay = std::chrono::milliseconds(arguments.etcd_restart_delay_ms)};
  const coordinator::StoreKeys keys(node_options.key_prefix);
  options.verify_log = std::bind_front(coordinator::verify_stored_log, keys);
  options.is_log_upgraded = std::bind_front(coordinator::has_cluster_id, keys);
  options.commit_legacy_log = commit_legacy_log;
  options.recover_needs_credentials = !arguments.connection.credentials_directory.empty();
  if (arguments.etcd_restart_delay_ms < 0) options.restart_delay.reset();
  const std::string& authority_directory = arguments.etcd_authority_directory.empty()
                                               ? arguments.connection.credentials_directory
                                               : arguments.etcd_authority_directory;
  if (!authority_directory.empty()) {
    options.security.credentials_directory =
        arguments.data_directory + etcd::kEtcdCredentialsDirectory;
    RETURN_IF_ERROR(net::issue_etcd_credentials(authority_directory,
                                                {net::parse_address(options.address)->host},
                                                options.security.credentials_directory));
  }
  return options;
}

// Members are destroyed in reverse order, after the loop has been shut down.
class CoordinatorProcess {
 public:
  explicit CoordinatorProcess(const CoordinatorArguments& arguments) : arguments_(arguments) {}
  ~CoordinatorProcess() {
    store_stop_source_.request_stop();
    loop_.shut_down();
  }

  Status run() {
    ASSIGN_OR_RETURN(coordinator::CoordinatorOptions options, make_node_options(arguments_));
    ASSIGN_OR_RETURN(transport_,
                     net::TcpTransport::create(loop_, arguments_.connection.credentials_directory));
    transport_->set_worker_classifier(protocol::is_worker_frame);
    RETURN_IF_ERROR(transport_->listen(arguments_.listen_address).status());
    ASSIGN_OR_RETURN(const auto dashboard,
                     start_optional_dashboard(arguments_.dashboard_address,
                                              {options.coordinator_addresses,
                                               arguments_.connection.credentials_directory}));
    ASSIGN_OR_RETURN(etcd::EtcdStoreOptions store_options,
                     arguments_.etcd_endpoints.empty() ? start_member(options)
                                                       : make_existing_store_options(arguments_));
    if (supervisor_thread_) {
      options.is_member_voting = [this] {
        return supervisor_thread_->get_supervisor().is_member_voting();
      };
      options.get_member_start_error = [this] {
        return supervisor_thread_->get_supervisor().get_start_error();
      };
    }
    store_options.stop_token = store_stop_source_.get_token();
    store_ = etcd::make_etcd_store(std::move(store_options), loop_);
    node_ = std::make_unique<coordinator::CoordinatorNode>(
        options, loop_, *transport_, *store_, [this](Status status) { stop(std::move(status)); });
    loop_.handle_signals({SIGINT, SIGTERM}, [this](int) { stop({}); });
    spdlog::info("coordinator {} listens on {}", options.address, arguments_.listen_address);
    node_->start();
    loop_.run();
    return exit_status_;
  }

 private:
  Result<etcd::EtcdStoreOptions> start_member(const coordinator::CoordinatorOptions& node_options) {
    RETURN_IF_ERROR(validate_member_arguments(arguments_));
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(arguments_.data_directory));
    ASSIGN_OR_RETURN(auto lock,
                     base::DirectoryLock::acquire(arguments_.data_directory, kLockTimeout));
    lock_.emplace(std::move(lock));
    ASSIGN_OR_RETURN(const etcd::MemberOptions options, prepare_member(arguments_, node_options));
    const auto on_failure = [this](const Status& error) {
      loop_.post([this, error] { stop(error); });
    };
    ASSIGN_OR_RETURN(supervisor_thread_,
                     etcd::SupervisorThread::start(
                         options, loop_, arguments_.connection.credentials_directory, on_failure));
    return make_own_store_options(options, arguments_.connection.credentials_directory,
                                  supervisor_thread_->get_supervisor());
  }

  void stop(Status status) {
    exit_status_ = std::move(status);
    loop_.stop();
  }

  const CoordinatorArguments& arguments_;
  Status exit_status_;
  std::stop_source store_stop_source_;
  std::optional<base::DirectoryLock> lock_;
  net::EventLoop loop_;
  std::unique_ptr<net::TcpTransport> transport_;
  std::unique_ptr<etcd::SupervisorThread> supervisor_thread_;
  std::unique_ptr<etcd::KeyValueStore> store_;
  std::unique_ptr<coordinator::CoordinatorNode> node_;
};

void add_etcd_options(CLI::App& command, CoordinatorArguments& arguments) {
  constexpr const char* kOwnGroup = "The coordinator's own etcd member";
  command
      .add_option("--etcd-data-directory", arguments.etcd_data_directory,
                  "Directory for the commit log (default: etcd/ in --data-directory)")
      ->group(kOwnGroup);
  command
      .add_option("--etcd-election-timeout-ms", arguments.etcd_election_timeout_ms,
                  "At least ten round trips between coordinators; the same on all")
      ->check(CLI::Range(100, 50000))
      ->capture_default_str()
      ->group(kOwnGroup);
  command
      .add_option("--etcd-restart-delay-ms", arguments.etcd_restart_delay_ms,
                  "Delay before an etcd member that died is replaced; -1 for never")
      ->capture_default_str()
      ->group(kOwnGroup);
  // For `train`: etcd cannot check its clients' users, so it has TLS even if the nodes have none.
  command.add_option("--etcd-authority", arguments.etcd_authority_directory)->group("");
  constexpr const char* kExistingGroup = "An existing etcd";
  auto* endpoints = command
                        .add_option("--etcd-endpoints", arguments.etcd_endpoints,
                                    "Client addresses of an etcd cluster to use instead")
                        ->type_name("HOST:PORT,...")
                        ->group(kExistingGroup);
  command
      .add_option("--etcd-credentials", arguments.etcd_credentials_directory,
                  "Directory with its ca.pem and a client's certificate.pem and key.pem")
      ->check(CLI::ExistingDirectory)
      ->needs(endpoints)
      ->group(kExistingGroup);
  command
      .add_option("--etcd-key-prefix", arguments.etcd_key_prefix,
                  "Prefix of every key; distinct for each spotps cluster")
      ->capture_default_str()
      ->group(kExistingGroup);
}

}  // namespace

void add_coordinator_command(CLI::App& app) {
  auto arguments = std::make_shared<CoordinatorArguments>();
  CLI::App& command = *app.add_subcommand("coordinator", "Run a coordinator and its etcd member");
  add_connection_options(command, arguments->connection);
  command
      .add_option("--listen", arguments->listen_address,
                  "Address to listen on; PORT+13, PORT+26 and PORT+39 are used too")
      ->type_name("HOST:PORT")
      ->required();
  command
      .add_option("--advertise", arguments->advertised_address,
                  "This coordinator's entry in --coordinators (default: --listen)")
      ->type_name("HOST:PORT");
  command.add_option("--data-directory", arguments->data_directory, "Directory for its state")
      ->type_name("DIRECTORY");
  add_dashboard_option(command, arguments->dashboard_address);
  add_outage_timeout_option(command, arguments->outage_timeout_ms);
  add_etcd_options(command, *arguments);
  set_command_action(command, [arguments] { return CoordinatorProcess(*arguments).run(); });
}

}  // namespace spotps::cli
