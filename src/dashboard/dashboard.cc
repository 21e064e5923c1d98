#include "dashboard/dashboard.h"

#include <atomic>

#include "client/job_status.h"
#include "dashboard/assets.h"
#include "dashboard/http_server.h"
#include "dashboard/metrics.h"
#include "dashboard/status_poller.h"

namespace spotps::dashboard {
namespace {

// Exceeds the sum of the poll intervals of StatusPoller and of the page.
constexpr base::Duration kPageUpdateDelay = std::chrono::seconds(3);

HttpResponse make_json_response(int status_code, const protocol::Json& json) {
  return {status_code, "application/json", protocol::format_json(json, /*is_indented=*/false)};
}

auto make_asset_handler(const char* content_type, const char* body) {
  return [=] { return HttpResponse{200, content_type, body}; };
}

class PollingDashboard final : public Dashboard {
 public:
  explicit PollingDashboard(const client::ClusterAccess& cluster) : poller_(cluster) {}

  Status start_server(net::Address address, const std::string& credentials_directory) {
    ASSIGN_OR_RETURN(address.port, server_.start(address, credentials_directory, make_routes()));
    url_ = fmt::format("{}://{}/", credentials_directory.empty() ? "http" : "https",
                       net::format_address(address));
    return {};
  }

  const std::string& get_url() const override { return url_; }

  void wait_for_open_pages() const override {
    if (std::chrono::steady_clock::now() < page_request_time_.load() + kPageUpdateDelay) {
      std::this_thread::sleep_for(kPageUpdateDelay);
    }
  }

 private:
  HttpRoutes make_routes() {
    return {{"/", make_asset_handler("text/html", kIndexHtml)},
            {"/dashboard.css", make_asset_handler("text/css", kDashboardCss)},
            {"/dashboard.js", make_asset_handler("text/javascript", kDashboardJs)},
            {"/status.json", [this] { return make_status_response(); }},
            {"/history.json",
             [this] {
               page_request_time_ = std::chrono::steady_clock::now();
               return make_json_response(200, poller_.get_history());
             }},
            {"/metrics", [this] {
               return HttpResponse{200, "text/plain; version=0.0.4",
                                   format_metrics(poller_.get_status())};
             }}};
  }

  HttpResponse make_status_response() const {
    const Result<pb::JobStatus> status = poller_.get_status();
    return status.ok() ? make_json_response(200, client::convert_status_to_json(*status))
                       : make_json_response(503, {{"error", status.status().message()}});
  }

  std::atomic<base::TimePoint> page_request_time_ = base::TimePoint::min();
  StatusPoller poller_;
  HttpServer server_;
  std::string url_;
};

}  // namespace

Result<std::unique_ptr<Dashboard>> Dashboard::start(const std::string& listen_address,
                                                    const client::ClusterAccess& cluster) {
  ASSIGN_OR_RETURN(const net::Address address, net::parse_address(listen_address));
  auto dashboard = std::make_unique<PollingDashboard>(cluster);
  RETURN_IF_ERROR(dashboard->start_server(address, cluster.credentials_directory));
  return dashboard;
}

}  // namespace spotps::dashboard
