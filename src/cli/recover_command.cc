#include <algorithm>
#include <thread>

#include "base/text_format.h"
#include "cli/command.h"
#include "cli/connection_options.h"
#include "etcd/member_addresses.h"
#include "etcd/membership_service.h"
#include "rpc/timing.h"

namespace spotps::cli {
namespace {

struct RecoverArguments {
  ConnectionOptions connection;
  std::vector<std::string> lost_addresses;
};

// Returns the coordinators that are not lost.
Result<std::vector<std::string>> find_survivors(const RecoverArguments& arguments) {
  std::vector<std::string> survivors = arguments.connection.coordinator_addresses;
  RETURN_IF_ERROR(etcd::validate_member_addresses(survivors));
  for (const std::string& address : arguments.lost_addresses) {
    if (std::erase(survivors, address) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "--lost is {}; expected one of {}", address,
                        fmt::join(survivors, ", "));
    }
    const auto report = etcd::fetch_member_report(
        address, arguments.connection.credentials_directory, {}, etcd::kCommandLookupTimeout);
    if (etcd::is_rejection(report.status())) {
      return make_error(report.status().code(), "coordinator {} may be running: {}", address,
                        report.status().message());
    }
    if (report.ok()) {
      return make_error(ErrorCode::kFailedPrecondition, "coordinator {} answers, so it is not lost",
                        address);
    }
  }
  if (survivors.empty())
    return Status(ErrorCode::kInvalidArgument, "--lost names every coordinator");
  return survivors;
}

// Sends request to each survivor, and returns how many have a member with a leader.
Result<size_t> count_serving_members(const std::vector<std::string>& survivors,
                                     const std::string& credentials_directory,
                                     const pb::MembershipRequest& request) {
  size_t serving_count = 0;
  bool has_data = false;
  for (const std::string& address : survivors) {
    ASSIGN_OR_RETURN(const auto report,
                     etcd::fetch_member_report(address, credentials_directory, request,
                                               etcd::kCommandLookupTimeout));
    serving_count += report.has_leader();
    has_data |= report.has_log() || !report.is_inspected();
  }
  if (has_data) return serving_count;
  return Status(ErrorCode::kDataLoss, "no remaining coordinator has an intact etcd log");
}

Status run_recover(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const auto survivors, find_survivors(arguments));
  const std::string& credentials = arguments.connection.credentials_directory;
  ASSIGN_OR_RETURN(size_t serving_count, count_serving_members(survivors, credentials, {}));
  if (serving_count == survivors.size()) {
    return {ErrorCode::kFailedPrecondition,
            "the other members have a leader, so there is nothing to recover"};
  }
  pb::MembershipRequest declaration;
  declaration.mutable_lost_addresses()->Assign(arguments.lost_addresses.begin(),
                                               arguments.lost_addresses.end());
  const base::TimePoint deadline = std::chrono::steady_clock::now() + rpc::kRecoveryTimeout;
  Status last_error;
  while (serving_count < survivors.size()) {
    if (std::chrono::steady_clock::now() > deadline) {
      RETURN_IF_ERROR(last_error);
      return make_error(ErrorCode::kDeadlineExceeded,
                        "etcd has not recovered within {} s; the coordinators' logs say why",
                        base::to_seconds(rpc::kRecoveryTimeout));
    }
    std::this_thread::sleep_for(rpc::kPollInterval);
    // A coordinator closes its port while it restarts after the withdrawal of its log.
    const Result<size_t> count = count_serving_members(survivors, credentials, declaration);
    last_error = count.status();
    if (etcd::is_rejection(last_error) || last_error.code() == ErrorCode::kDataLoss) {
      return last_error;
    }
    if (count.ok()) serving_count = *count;
  }
  // A majority that is declared lost may have held the only copies of a write.
  if (arguments.lost_addresses.size() > survivors.size()) {
    base::print_diagnostic(
        "The last acknowledged commits may be lost. Their units then run again, or a server "
        "that has stored them pauses the job.\n");
  }
  base::print_diagnostic(
      "etcd has recovered. Start a coordinator with an empty directory as {}{}.\n",
      fmt::join(arguments.lost_addresses, " and as "),
      survivors.size() < 2 ? "; the job resumes when two coordinators run" : "");
  return {};
}

}  // namespace

void add_recover_command(CLI::App& app) {
  auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *app.add_subcommand(
      "recover", "Restore etcd's quorum without a coordinator machine that is gone for good");
  add_connection_options(command, arguments->connection);
  command
      .add_option("--lost", arguments->lost_addresses,
                  "Coordinators that are powered off or destroyed, not merely unreachable")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->required();
  set_command_action(command, [arguments] { return run_recover(*arguments); });
}

}  // namespace spotps::cli
