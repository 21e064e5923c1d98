#include "cli/dashboard_option.h"

#include <spdlog/spdlog.h>

#include "net/address.h"

namespace spotps::cli {
namespace {

bool is_disabled(const std::string& listen_address) {
  return listen_address.empty() || listen_address == "off";
}

}  // namespace

void add_dashboard_option(CLI::App& command, std::string& listen_address) {
  command
      .add_option("--dashboard", listen_address,
                  "Address of the dashboard and /metrics, or 'off'; port 0 selects a free one")
      ->capture_default_str()
      ->type_name("HOST:PORT");
}

Status validate_dashboard_address(const std::string& listen_address) {
  if (is_disabled(listen_address)) return {};
  const Status error = net::parse_address(listen_address).status();
  return error.ok() ? error : make_error(error.code(), "--dashboard: {}", error.message());
}

Result<std::unique_ptr<dashboard::Dashboard>> start_optional_dashboard(
    const std::string& listen_address, const client::ClusterAccess& cluster) {
  if (is_disabled(listen_address)) return nullptr;
  ASSIGN_OR_RETURN(auto dashboard, dashboard::Dashboard::start(listen_address, cluster));
  spdlog::info("dashboard: {}", dashboard->get_url());
  return dashboard;
}

}  // namespace spotps::cli
