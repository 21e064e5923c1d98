#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>

namespace spotps::base {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Task = absl::AnyInvocable<void()>;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

inline Duration from_seconds(double seconds) {
  return scale_duration(std::chrono::seconds(1), seconds);
}

// A node's only source of time, randomness and concurrency. Tasks run one at a time. The owner
// stops the executor before it destroys the node, so tasks may capture the node's `this`.
//
// EventLoop implements it for real processes, and the simulation for virtual time.
class Executor {
 public:
  virtual ~Executor() = default;

  virtual TimePoint now() const = 0;

  // Returns 64 random bits, for nonces and jitter.
  virtual uint64_t generate_random() = 0;

  // Runs task after the tasks posted before it. Thread-safe.
  virtual void post(Task task) = 0;

  virtual void post_after(Duration delay, Task task) = 0;

  // Runs work on another thread, where it may block, and then runs completion on this executor.
  // Calls run concurrently with each other, in any order; the caller bounds their number.
  virtual void run_in_background(Task work, Task completion) = 0;
};

}  // namespace spotps::base
