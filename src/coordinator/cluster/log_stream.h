#pragma once

#include "coordinator/coordinator_context.h"
#include "coordinator/log/log_cache.h"

namespace spotps::coordinator {

// Sends the durable log to one server. A slow server costs only a position in the shared cache.
class LogStream {
 public:
  // received_index is the last batch that the server has; 0 for none.
  LogStream(CoordinatorContext& context, const LogCache& cache, net::ConnectionId connection,
            protocol::LogIndex received_index);

  // The next updates carry these.
  void set_server_speed(float speed) { server_speed_ = speed; }
  void set_disk_server_count(uint32_t count) { disk_server_count_ = count; }

  // Sends new batches while the connection's queue is not full, or else a heartbeat if one is due.
  void send_updates();

  // Sends batches again if the server's received_index has stalled below those sent.
  void acknowledge(protocol::LogIndex received_index);

 private:
  void send_update();

  CoordinatorContext& context_;
  const LogCache& cache_;
  const net::ConnectionId connection_;
  protocol::LogIndex sent_index_;
  protocol::LogIndex acknowledged_index_;
  float server_speed_ = 0;
  uint32_t disk_server_count_ = 0;
  base::TimePoint send_time_;
  base::TimePoint progress_time_;
};

}  // namespace spotps::coordinator
