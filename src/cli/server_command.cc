#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <ctime>
#include <fstream>

#include "base/background_threads.h"
#include "base/cpu_load_meter.h"
#include "base/directory_lock.h"
#include "base/free_memory.h"
#include "base/hash.h"
#include "base/posix_file_system.h"
#include "cli/checkpoint_option.h"
#include "cli/command.h"
#include "cli/connection_options.h"
#include "cli/heap_retention.h"
#include "client/spot_notice/notice_poller.h"
#include "migration/file_conversion.h"
#include "net/address.h"
#include "net/threaded_transport.h"
#include "protocol/messaging.h"
#include "rpc/timing.h"
#include "server/server_name.h"
#include "server/server_node.h"

namespace spotps::cli {
namespace {

struct ServerArguments {
  client::NoticePollerOptions spot_notice;
  ConnectionOptions connection;
  std::string listen_address;
  int checkpoint_interval_ms = 0;
  server::ServerOptions server;
};

uint64_t measure_free_memory(bool trims_heap) {
  if (trims_heap) malloc_trim(0);
  return base::measure_free_memory();
}

double measure_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return base::to_seconds(std::chrono::seconds(time.tv_sec) +
                          std::chrono::nanoseconds(time.tv_nsec));
}

// Each thread has 3 file descriptors.
size_t count_data_threads(const server::ServerOptions& options) {
  return std::max(1U, std::min(options.compute_pool.thread_count, options.descriptor_limit / 512));
}

// A device number is unique within one boot of one kernel, which containers share.
Result<uint64_t> read_file_system_id(const std::string& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) return make_errno_error("stat", path);
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id.empty() ? 0 : base::hash_bytes(boot_id, attributes.st_dev);
}

// Fills in the options that default to other values.
Result<server::ServerOptions> complete_options(const ServerArguments& arguments,
                                               uint16_t bound_port) {
  server::ServerOptions options = arguments.server;
  options.checkpoint_interval = std::chrono::milliseconds(arguments.checkpoint_interval_ms);
  // Those limits count the heap's free blocks, which no trim releases between the rows.
  options.set_heap_retention = [](bool is_retained) {
    set_heap_retention(is_retained && !base::has_address_space_limit());
  };
  options.convert_job_files = [thread_count = options.max_checkpoint_count](auto&&... parameters) {
    return migration::convert_job_files(parameters..., static_cast<int>(thread_count));
  };
  options.open_upload_directory = server::open_upload_directory;
  options.release_free_memory = [] { ::malloc_trim(0); };
  options.measure_free_memory = measure_free_memory;
  options.count_transferred_bytes = net::count_transferred_bytes;
  options.measure_cpu_seconds = [] { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; };
  options.measure_thread_seconds = measure_thread_seconds;
  options.measure_busy_seconds =
      [meter = base::CpuLoadMeter(static_cast<int>(options.compute_pool.thread_count))]() mutable {
        return meter.measure_busy_seconds();
      };
  options.coordinator_addresses = arguments.connection.coordinator_addresses;
  ASSIGN_OR_RETURN(
      net::Address address,
      net::parse_address(options.address.empty() ? arguments.listen_address : options.address));
  if (address.host == "0.0.0.0" || address.host == "::") {
    return make_error(ErrorCode::kInvalidArgument,
                      "other machines cannot connect to {}; pass --advertise HOST:PORT",
                      net::format_address(address));
  }
  if (address.port == 0) address.port = bound_port;
  options.address = net::format_address(address);
  ASSIGN_OR_RETURN(
      const server::ServerName name,
      server::resolve_server_name(base::get_posix_file_system(), options.data_directory,
                                  options.name, options.address));
  ASSIGN_OR_RETURN(options.file_system_id, read_file_system_id(options.data_directory));
  options.has_default_name = options.name.empty();
  options.stored_job_ids = name.stored_job_ids;
  options.name = name.name;
  options.must_record_name = !name.is_recorded;
  if (options.machine.empty()) options.machine = asio::ip::host_name();
  return options;
}

Status run_server(const ServerArguments& arguments) {
  if (base::has_address_space_limit()) reduce_address_space();
  // Until then, a write that waits counts as a slow disk.
  constexpr std::chrono::seconds kDescriptorTimeout(30);
  const auto file_system = base::make_posix_file_system(kDescriptorTimeout);
  const std::string& data_directory = arguments.server.data_directory;
  RETURN_IF_ERROR(file_system->create_directories(data_directory));
  // The previous process may still be exiting.
  ASSIGN_OR_RETURN(const base::DirectoryLock lock,
                   base::DirectoryLock::acquire(data_directory, rpc::kReassignmentDeadline));
  RETURN_IF_ERROR(server::remove_temporary_files(*file_system, data_directory));

  net::EventLoop loop;
  net::LockingExecutor executor(loop, arguments.server.compute_pool.thread_count);
  ASSIGN_OR_RETURN(const auto transport, net::ThreadedTransport::create(
                                             executor, arguments.connection.credentials_directory,
                                             arguments.listen_address, protocol::is_worker_frame,
                                             count_data_threads(arguments.server)));
  ASSIGN_OR_RETURN(server::ServerOptions options,
                   complete_options(arguments, transport->get_port()));
  spdlog::info("server {} listens on {}", options.name, options.address);
  options.compute_pool.submit_task =
      std::bind_front(&net::LockingExecutor::submit_computation, &executor);
  options.dispatch_task = std::bind_front(&net::LockingExecutor::dispatch, &executor);

  std::atomic<bool> has_notice = false;
  options.has_revocation_notice = [&has_notice] { return has_notice.load(); };
  std::jthread notice_poller;
  if (!arguments.spot_notice.provider.empty()) {
    ASSIGN_OR_RETURN(
        notice_poller,
        client::start_notice_poller(arguments.spot_notice, [&has_notice] { has_notice = true; }));
  }

  Status exit_status;
  server::ServerNode node(options, executor, *transport, *file_system, [&](Status status) {
    exit_status = std::move(status);
    loop.stop();
  });
  // Everything acknowledged is already durable, so there is nothing to flush.
  loop.handle_signals({SIGINT, SIGTERM}, [&](int /*signal_number*/) { loop.stop(); });
  executor.dispatch([&] { node.start(); });
  loop.run();
  executor.shut_down();
  loop.shut_down();
  return exit_status;
}

}  // namespace

void add_server_command(CLI::App& app) {
  const auto arguments = std::make_shared<ServerArguments>();
  CLI::App& command = *app.add_subcommand("server", "Run a parameter server");
  add_connection_options(command, arguments->connection);
  command.add_option("--listen", arguments->listen_address, "Address to listen on")
      ->type_name("HOST:PORT")
      ->required();
  command
      .add_option("--advertise", arguments->server.address,
                  "Address that other nodes connect to (default: --listen)")
      ->type_name("HOST:PORT");
  command
      .add_option("--data-directory", arguments->server.data_directory,
                  "Directory for the write-ahead log and checkpoints")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option(
      "--name", arguments->server.name,
      "Unique name, which --data-directory records (default: the first --advertise)");
  command.add_option("--machine", arguments->server.machine,
                     "Failure domain; a shard's replicas never share one (default: the host name)");
  command
      .add_option(
          "--zone", arguments->server.zone,
          "Availability zone; a shard's replicas are in different ones if there are several")
      ->envname("SPOTPS_ZONE");
  command
      .add_option("--staging-budget", arguments->server.staged_bytes_budget,
                  "Grants stop while unapplied updates take more memory than this (default: 2GiB)")
      ->type_name("SIZE")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""));
  command.add_option(
      "--spot-notice", arguments->spot_notice.provider,
      "Move the replicas away on the revocation notice of this cloud: aws, gcp or azure");
  command.add_option("--spot-notice-address", arguments->spot_notice.address,
                     "Base URL of the metadata service (default: the provider's own)");
  add_checkpoint_interval_option(command, arguments->checkpoint_interval_ms);
  uint32_t& thread_count = arguments->server.compute_pool.thread_count;
  thread_count = std::min(base::get_cpu_count(), 16);
  command
      .add_option("--threads", thread_count,
                  "Threads that serve workers and update rows "
                  "(default: one for each core, up to 16)")
      ->check(CLI::Range(1, 256));
  set_command_action(command, [arguments] { return run_server(*arguments); });
}

}  // namespace spotps::cli
