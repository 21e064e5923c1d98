#include "net/handshake_queue.h"

#include "net/transport.h"

namespace spotps::net {
namespace {

// Enough to keep the threads busy during one turn of the event loop.
constexpr size_t kMaxRunningStepCount = 16;

Status make_overload_error() { return {ErrorCode::kUnavailable, "too many handshakes are queued"}; }

}  // namespace

void HandshakeQueue::add_step(Priority priority, std::shared_ptr<Handshake> handshake) {
  queues_[static_cast<size_t>(priority)].push_back({std::move(handshake), loop_.now()});
  start_steps();
}

bool HandshakeQueue::refuse_newest_worker() {
  for (std::deque<Step>& queue = queues_.back(); !queue.empty(); queue.pop_back()) {
    if (queue.back().handshake->is_closed()) continue;
    queue.back().handshake->abort(make_overload_error());
    return true;
  }
  return false;
}

void HandshakeQueue::start_steps() {
  for (std::deque<Step>& queue : queues_) {
    for (; !queue.empty() && running_step_count_ < kMaxRunningStepCount; queue.pop_front()) {
      const std::shared_ptr<Handshake>& handshake = queue.front().handshake;
      if (&queue == &queues_.back() && loop_.now() - queue.front().arrival_time > kConnectTimeout) {
        handshake->abort(make_overload_error());
      }
      if (handshake->is_closed()) continue;
      ++running_step_count_;
      loop_.run_computation([&computed = *handshake] { computed.compute_handshake_step(); },
                            [this, handshake] {
                              --running_step_count_;
                              handshake->finish_handshake_step();
                              start_steps();
                            });
    }
  }
}

}  // namespace spotps::net
