#include "dashboard/http_request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <span>
#include <vector>

namespace spotps::dashboard {
namespace {

std::string format_response(const HttpResponse& response, bool includes_body) {
  static const std::map<int, std::string_view> kReasons = {{200, "OK"},
                                                           {400, "Bad Request"},
                                                           {403, "Forbidden"},
                                                           {404, "Not Found"},
                                                           {405, "Method Not Allowed"},
                                                           {431, "Request Header Fields Too Large"},
                                                           {503, "Service Unavailable"}};
  return fmt::format(
      "HTTP/1.1 {} {}\r\n"
      "Content-Type: {}; charset=utf-8\r\n"
      "Content-Length: {}\r\n"
      "Connection: close\r\n"
      "Allow: GET, HEAD\r\n"
      "Cache-Control: no-store\r\n"
      "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
      "X-Content-Type-Options: nosniff\r\n\r\n{}",
      response.status_code, kReasons.at(response.status_code), response.content_type,
      response.body.size(), includes_body ? std::string_view(response.body) : "");
}

// A web page can make its own host name resolve to loopback (DNS rebinding), but its requests still
// carry that name.
bool has_loopback_host(std::span<const std::string> header_lines) {
  for (const std::string& line : header_lines) {
    if (!absl::StartsWithIgnoreCase(line, "Host:")) continue;
    std::string host = line.substr(line.find(':') + 1);
    absl::StripAsciiWhitespace(&host);
    const auto address = net::parse_address(
        host.ends_with(']') || host.find(':') == std::string::npos ? host + ":80" : host);
    return address.ok() && net::is_loopback_host(address->host);
  }
  return false;
}

}  // namespace

std::string answer_request(const HttpRoutes& routes, std::string_view head, bool uses_tls) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(head), "\r\n");
  const std::vector<std::string> words = absl::StrSplit(lines.front(), ' ');
  if (words.size() != 3 || !words[2].starts_with("HTTP/1.")) {
    return format_refusal(400, "expected METHOD PATH HTTP/1.1");
  }
  const std::string& method = words[0];
  const auto route = routes.find(words[1].substr(0, words[1].find('?')));
  HttpResponse response = {404, "text/plain", "no such path\n"};
  if (!uses_tls && !has_loopback_host(std::span(lines).subspan(1))) {
    response = {403, "text/plain", "the Host header must be localhost or a loopback address\n"};
  } else if (method != "GET" && method != "HEAD") {
    response = {405, "text/plain", "the dashboard is read-only\n"};
  } else if (route != routes.end()) {
    response = route->second();
  }
  return format_response(response, /*includes_body=*/method != "HEAD");
}

std::string format_refusal(int status_code, std::string_view message) {
  return format_response({status_code, "text/plain", fmt::format("{}\n", message)},
                         /*includes_body=*/true);
}

}  // namespace spotps::dashboard
