#pragma once

#include <array>
#include <deque>
#include <memory>

#include "base/errors.h"
#include "net/event_loop.h"

namespace spotps::net {

// Computes the steps of inbound TLS handshakes off the event loop. A step takes about a
// millisecond, and a whole fleet connects at once. Under overload the queue refuses handshakes
// before their first step, so that no time is spent on a peer that will have given up before the
// last.
class HandshakeQueue {
 public:
  // In the order in which they are served.
  enum class Priority { kControl, kStartedWorker, kNewWorker };

  class Handshake {
   public:
    virtual ~Handshake() = default;
    virtual bool is_closed() const = 0;
    // The only call that is made on another thread than the event loop's.
    virtual void compute_handshake_step() = 0;
    virtual void finish_handshake_step() = 0;
    virtual void abort(const Status& reason) = 0;
  };

  explicit HandshakeQueue(EventLoop& loop) : loop_(loop) {}

  void add_step(Priority priority, std::shared_ptr<Handshake> handshake);

  // Aborts the last handshake of kNewWorker. Returns false if there is none.
  bool refuse_newest_worker();

 private:
  struct Step {
    std::shared_ptr<Handshake> handshake;
    base::TimePoint arrival_time;
  };

  void start_steps();

  EventLoop& loop_;
  std::array<std::deque<Step>, 3> queues_;  // Indexed by Priority.
  size_t running_step_count_ = 0;
};

}  // namespace spotps::net
