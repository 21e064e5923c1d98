#include "base/text_format.h"
#include "cli/command.h"
#include "net/certificates.h"

namespace spotps::cli {
namespace {

struct InitArguments {
  std::string output_directory;
  int valid_day_count = net::kDefaultValidDayCount;
};

Status run_init(const InitArguments& arguments) {
  RETURN_IF_ERROR(
      net::create_cluster_credentials(arguments.output_directory, arguments.valid_day_count));
  base::print_diagnostic(
      "Created {}/{{coordinator,server,worker,operator}}, valid for {} days.\n"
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
  set_command_action(command, [arguments] { return run_init(*arguments); });
}

}  // namespace spotps::cli
