#include "cli/connection_options.h"

#include "net/address.h"

namespace spotps::cli {

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option_function<std::string>(
          "--coordinators",
          [&options](const std::string& text) {
            auto addresses = net::parse_address_list(text);
            if (!addresses.ok()) {
              throw CLI::ValidationError("--coordinators", addresses.status().message());
            }
            options.coordinator_addresses = *std::move(addresses);
          },
          "Addresses of all coordinators")
      ->type_name("HOST:PORT,...")
      ->envname("SPOTPS_COORDINATORS")
      ->required();
  command
      .add_option("--credentials", options.credentials_directory,
                  "This role's directory from `spotps init`; required beyond loopback")
      ->check(CLI::ExistingDirectory)
      ->envname("SPOTPS_CREDENTIALS");
}

}  // namespace spotps::cli
