#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

#include "base/executor.h"

namespace asio {
class io_context;
}  // namespace asio

namespace spotps::net {

// The executor of a real process, on Asio. Call shut_down before destroying anything that its
// tasks refer to.
class EventLoop final : public base::Executor {
 public:
  EventLoop();
  ~EventLoop() override;

  // Runs tasks on the calling thread until stop. May be called again afterwards.
  void run();

  // Runs the deferred tasks and then one more task, for which it waits up to timeout.
  void run_once(base::Duration timeout);

  // Makes run return. Thread-safe.
  void stop();

  // Stops, and waits for the background work that has started. Requires that run has returned.
  void shut_down();

  // Calls handler on this executor each time the process receives one of signal_numbers.
  void handle_signals(std::initializer_list<int> signal_numbers, std::function<void(int)> handler);

  base::TimePoint now() const override;
  uint64_t generate_random() override;
  void post(base::Task task) override;
  void post_after(base::Duration delay, base::Task task) override;
  void run_in_background(base::Task work, base::Task completion) override;

  // Like run_in_background, for work that never blocks. A few threads run it, and the rest waits.
  void run_computation(base::Task work, base::Task completion);

  // Runs task after the earlier bulk tasks. Other tasks and I/O handlers overtake bulk tasks, but
  // timers do not: a timeout never fires before input that arrived earlier has been handled. Call
  // it on this executor.
  void post_bulk(base::Task task);

  // Runs task as soon as the current task returns. Call it on this executor, or before run.
  void defer(base::Task task);

  asio::io_context& get_io_context();

 private:
  struct State;

  void run_deferred_tasks();
  void run_bulk_tasks();
  base::Task append_completion(base::Task work, base::Task completion);

  std::unique_ptr<State> state_;
};

}  // namespace spotps::net
