#pragma once

#include <string>
#include <string_view>

#include "dashboard/http_server.h"

namespace spotps::dashboard {

// Takes a request's line and headers, and returns the bytes of the response.
std::string answer_request(const HttpRoutes& routes, std::string_view head, bool uses_tls);

// Returns the bytes of a response whose body is message.
std::string format_refusal(int status_code, std::string_view message);

}  // namespace spotps::dashboard
