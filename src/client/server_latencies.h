#pragma once

#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"

namespace spotps::client {

// Estimates how long each server takes to answer a pull. Every server must take every push, but
// either replica can answer a read, so moving reads away from a slow server relieves the fleet's
// bottleneck. See journal/scaling.md.
class ServerLatencies {
 public:
  void record_latency(protocol::ServerId server_id, base::Duration latency);

  // Lowers the estimate of a server that a pull did not use, so that it is tried again.
  void record_skip(protocol::ServerId server_id);

  // Returns false unless both servers have been measured and the difference is beyond noise. With
  // leaves_zone it must be larger, because a pull from the other server is billed.
  bool is_much_slower(protocol::ServerId server_id, protocol::ServerId other_server_id,
                      bool leaves_zone = false) const;

 private:
  struct Estimate {
    base::Duration latency{};  // Zero until the first answer.
    bool is_current = false;   // If false, the next answer replaces it.
  };

  base::Duration get_latency(protocol::ServerId server_id) const {
    return server_id < estimates_.size() ? estimates_[server_id].latency : base::Duration::zero();
  }

  std::vector<Estimate> estimates_;
};

}  // namespace spotps::client
