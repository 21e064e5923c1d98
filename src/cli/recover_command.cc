#include <algorithm>
#include <thread>

#include "base/text_format.h"
#include "cli/command.h"
#include "cli/connection_options.h"
#include "etcd/host/membership_service.h"
#include "etcd/member_addresses.h"
#include "etcd/supervisor/log_selection.h"
#include "rpc/timing.h"

namespace spotps::cli {
namespace {

struct RecoverArguments {
  ConnectionOptions connection;
  std::vector<std::string> lost_addresses;
};

// Returns the coordinators of --lost that do not answer. The others must run without a log.
Result<std::vector<std::string>> find_absent_addresses(const RecoverArguments& arguments) {
  std::vector<std::string> survivors = arguments.connection.coordinator_addresses;
  RETURN_IF_ERROR(etcd::validate_member_addresses(survivors));
  std::vector<std::string> absent_addresses;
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
    // If a log is not yet inspected and proves intact, the recovery uses it.
    if (!report.ok()) {
      absent_addresses.push_back(address);
    } else if (!report->is_stopped() || report->has_log()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "coordinator {} answers and has an etcd log, so it is not lost", address);
    }
  }
  if (survivors.empty())
    return Status(ErrorCode::kInvalidArgument, "--lost names every coordinator");
  return absent_addresses;
}

// Sends request to each of addresses. Fails if their logs allow no recovery with this --lost.
Result<etcd::MemberReports> collect_reports(const RecoverArguments& arguments,
                                            const std::vector<std::string>& addresses,
                                            const pb::MembershipRequest& request) {
  const std::string& credentials = arguments.connection.credentials_directory;
  etcd::MemberReports reports;
  bool has_log = false;
  bool are_all_inspected = true;
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(reports[address], etcd::fetch_member_report(address, credentials, request,
                                                                 etcd::kCommandLookupTimeout));
    has_log |= reports[address].has_log();
    are_all_inspected &= reports[address].is_inspected();
  }
  if (!are_all_inspected) return reports;
  if (!has_log) {
    return Status(ErrorCode::kDataLoss, "no remaining coordinator has an intact etcd log");
  }
  RETURN_IF_ERROR(etcd::check_log_majority(
      reports, arguments.connection.coordinator_addresses,
      {arguments.lost_addresses.begin(), arguments.lost_addresses.end()}, !credentials.empty()));
  return reports;
}

bool do_all_have_leader(const etcd::MemberReports& reports) {
  return std::ranges::all_of(reports, [](const auto& entry) { return entry.second.has_leader(); });
}

Status make_timeout_error(const etcd::MemberReports& reports) {
  const auto waiting = std::ranges::find_if(
      reports, [](const auto& entry) { return !entry.second.start_error().empty(); });
  return make_error(
      ErrorCode::kDeadlineExceeded, "etcd has not recovered within {} s: {}",
      base::to_seconds(rpc::kRecoveryTimeout),
      waiting == reports.end() ? "the coordinators' logs say why" : waiting->second.start_error());
}

Status run_recover(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const auto absent_addresses, find_absent_addresses(arguments));
  std::vector<std::string> running_addresses = arguments.connection.coordinator_addresses;
  for (const std::string& address : absent_addresses) {
    std::erase(running_addresses, address);
  }
  ASSIGN_OR_RETURN(const etcd::MemberReports reports,
                   collect_reports(arguments, running_addresses, {}));
  if (std::ranges::all_of(reports, [&](const auto& entry) {
        return entry.second.has_leader() ||
               std::ranges::count(arguments.lost_addresses, entry.first) > 0;
      })) {
    return {ErrorCode::kFailedPrecondition,
            "the other members have a leader, so there is nothing to recover"};
  }
  pb::MembershipRequest declaration;
  declaration.mutable_lost_addresses()->Assign(arguments.lost_addresses.begin(),
                                               arguments.lost_addresses.end());
  const base::TimePoint deadline = std::chrono::steady_clock::now() + rpc::kRecoveryTimeout;
  for (Result<etcd::MemberReports> latest = reports;
       !latest.ok() || !do_all_have_leader(*latest);) {
    if (std::chrono::steady_clock::now() > deadline) {
      return latest.ok() ? make_timeout_error(*latest) : latest.status();
    }
    std::this_thread::sleep_for(rpc::kPollInterval);
    latest = collect_reports(arguments, running_addresses, declaration);
    // A coordinator that does not answer may be restarting.
    const ErrorCode code = latest.status().code();
    if (etcd::is_rejection(latest.status()) || code == ErrorCode::kDataLoss ||
        code == ErrorCode::kFailedPrecondition) {
      return latest.status();
    }
  }
  // A majority that is declared lost may have held the only copies of a write.
  if (2 * arguments.lost_addresses.size() > arguments.connection.coordinator_addresses.size()) {
    base::print_diagnostic(
        "The last acknowledged commits may be lost. Their units then run again, or a server "
        "that has stored them pauses the job.\n");
  }
  if (absent_addresses.empty()) {
    base::print_diagnostic("etcd has recovered.\n");
    return {};
  }
  base::print_diagnostic(
      "etcd has recovered. Start a coordinator with an empty directory as {}{}.\n",
      fmt::join(absent_addresses, " and as "),
      running_addresses.size() < 2 ? "; the job resumes when two coordinators run" : "");
  return {};
}

}  // namespace

void add_recover_command(CLI::App& app) {
  auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *app.add_subcommand(
      "recover",
      "Restore etcd's quorum without coordinator machines or disks that are gone for good");
  add_connection_options(command, arguments->connection);
  command
      .add_option("--lost", arguments->lost_addresses,
                  "Coordinators that are powered off or destroyed (not merely unreachable), or "
                  "that run on an empty or corrupt directory")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->required();
  set_command_action(command, [arguments] { return run_recover(*arguments); });
}

}  // namespace spotps::cli
