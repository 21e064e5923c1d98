#include <algorithm>

#include "cli/command.h"
#include "cli/submitter_options.h"
#include "etcd/host/membership_service.h"
#include "etcd/member_addresses.h"
#include "protocol/job_state.h"
#include "rpc/timing.h"

namespace spotps::cli {
namespace {

struct ReadyArguments {
  ConnectionOptions connection;
  std::string member_address;
  std::string server_name;
};

Status check_member(const ReadyArguments& arguments) {
  const std::string& address = arguments.member_address;
  RETURN_IF_ERROR(etcd::validate_member_addresses({address}));
  ASSIGN_OR_RETURN(const pb::MemberReport report,
                   etcd::fetch_member_report(address, arguments.connection.credentials_directory,
                                             {}, etcd::kCommandLookupTimeout));
  if (report.has_leader()) return {};
  if (!report.start_error().empty()) {
    return make_error(ErrorCode::kUnavailable, "the etcd member of {} is stopped: {}", address,
                      report.start_error());
  }
  return make_error(ErrorCode::kUnavailable, "the etcd member of {} {}", address,
                    report.is_stopped() ? "is stopped" : "is joining or has no leader");
}

Status check_server(const ReadyArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(get_cluster_access(arguments.connection)));
  pb::Message request;
  request.mutable_status_request()->set_requires_leadership(true);
  ASSIGN_OR_RETURN(
      const pb::Message reply,
      client->call_coordinator(request, pb::Message::kStatusReply, rpc::kReplyTimeout));
  const pb::JobStatus& status = reply.status_reply();
  if (!protocol::is_unfinished(status.phase())) return {};
  const auto server =
      std::ranges::find(status.servers(), arguments.server_name, &pb::ServerStatus::name);
  if (server == status.servers().end() || server->state() != "live") {
    return make_error(
        ErrorCode::kUnavailable, "server {} {}", arguments.server_name,
        server == status.servers().end() ? "has not joined the job" : "is " + server->state());
  }
  // Any shard counts: the replicas of a restarted server may be catching up on other servers.
  if (status.under_replicated_shard_count() == 0 && status.moving_shard_count() == 0 &&
      server->synced_replica_count() == server->replica_count()) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "server {} has synced {} of {} replicas; {} shards are under-replicated, and {} are moving",
      server->name(), server->synced_replica_count(), server->replica_count(),
      status.under_replicated_shard_count(), status.moving_shard_count());
}

}  // namespace

void add_ready_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReadyArguments>();
  CLI::App& command = *app.add_subcommand(
      "ready", "Exit with 0 if a node has caught up, so that another may be stopped");
  add_connection_options(command, arguments->connection);
  CLI::Option* member_option =
      command
          .add_option("--etcd-member", arguments->member_address,
                      "A coordinator's address; its etcd member must vote and have a leader")
          ->type_name("HOST:PORT");
  command
      .add_option("--server", arguments->server_name,
                  "A server's name; during a job it must be live, and every shard replicated")
      ->excludes(member_option);
  set_command_action(command, [arguments]() -> Status {
    if (!arguments->member_address.empty()) return check_member(*arguments);
    if (!arguments->server_name.empty()) return check_server(*arguments);
    return {ErrorCode::kInvalidArgument, "--etcd-member or --server is required"};
  });
}

}  // namespace spotps::cli
