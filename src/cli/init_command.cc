#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

#include "base/text_format.h"
#include "cli/command.h"
#include "net/certificates.h"

namespace spotps::cli {
namespace {

struct InitArguments {
  std::string output_directory;
  std::vector<std::string> dashboard_hosts;
  int valid_day_count = net::kDefaultValidDayCount;
};

std::string describe_invalid_host(const std::string& host) {
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || std::strchr(".-*", character) != nullptr;
  };
  in6_addr address{};
  if (std::ranges::all_of(host, is_valid) || inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "";
  }
  return fmt::format("the value is \"{}\"; expected a host without a scheme or a port", host);
}

Status run_init(const InitArguments& arguments) {
  RETURN_IF_ERROR(net::create_cluster_credentials(
      arguments.output_directory, arguments.valid_day_count, arguments.dashboard_hosts));
  base::print_diagnostic(
      "Created {}/{{coordinator,server,worker,operator,monitor}}, valid for {} days.\n"
      "Copy to each machine only its roles' directories, and pass them as --credentials.\n",
      arguments.output_directory, arguments.valid_day_count);
  return {};
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand("init", "Create the TLS credentials of a cluster");
  command.add_option("--output", arguments->output_directory, "A new or empty directory")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--valid-days", arguments->valid_day_count, "Lifetime of the certificates")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
  command
      .add_option("--dashboard-host", arguments->dashboard_hosts,
                  "A host name or IP address under which clients reach the dashboard; repeatable")
      ->type_name("HOST")
      ->check(describe_invalid_host);
  set_command_action(command, [arguments] { return run_init(*arguments); });
}

}  // namespace spotps::cli
