#pragma once

#include "base/executor.h"
#include "protocol/messaging.h"

namespace spotps::server {

// A decoded request from a worker, an operator or another server.
struct Request {
  net::ConnectionId connection = 0;
  pb::Message message;
  base::Buffer payload;
  base::TimePoint arrival_time;
};

}  // namespace spotps::server
