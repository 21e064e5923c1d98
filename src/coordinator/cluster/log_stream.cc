#include "coordinator/cluster/log_stream.h"

#include "protocol/messaging.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxUpdateBytes = size_t{1} << 20;

}  // namespace

LogStream::LogStream(CoordinatorContext& context, const LogCache& cache,
                     net::ConnectionId connection, protocol::LogIndex received_index)
    : context_(context),
      cache_(cache),
      connection_(connection),
      sent_index_(received_index),
      acknowledged_index_(received_index),
      progress_time_(context.get_running_time()) {
  send_update();
  send_updates();
}

void LogStream::send_updates() {
  while ((sent_index_ < cache_.get_tail_index() ||
          context_.get_time_since(send_time_) >= rpc::kHeartbeatInterval) &&
         context_.transport.get_queued_bytes(connection_) < context_.options.max_queued_bytes) {
    send_update();
  }
}

void LogStream::acknowledge(protocol::LogIndex received_index) {
  const bool is_stalled = received_index <= acknowledged_index_ && received_index < sent_index_ &&
                          context_.transport.get_queued_bytes(connection_) == 0;
  acknowledged_index_ = std::max(acknowledged_index_, received_index);
  if (is_stalled) {
    if (context_.get_time_since(progress_time_) < rpc::kNodeTimeout) return;
    sent_index_ = std::min(sent_index_, acknowledged_index_);
  }
  progress_time_ = context_.get_running_time();
}

void LogStream::send_update() {
  pb::Message message;
  message.set_job_id(cache_.get_state().get_spec().job_id());
  auto& update = *message.mutable_log_update();
  if (sent_index_ < cache_.get_base_index()) {
    *update.mutable_base_state() = cache_.get_base_state().encode_state();
    sent_index_ = cache_.get_base_index();
  }
  for (size_t size = 0; sent_index_ < cache_.get_tail_index() && size < kMaxUpdateBytes;) {
    const std::string& batch = cache_.get_batch(++sent_index_);
    update.add_batches(batch);
    size += batch.size();
  }
  update.set_tail_index(cache_.get_tail_index());
  update.set_server_speed(server_speed_);
  update.set_disk_server_count(disk_server_count_);
  send_time_ = context_.get_running_time();
  protocol::send_message(context_.transport, connection_, message);
}

}  // namespace spotps::coordinator
