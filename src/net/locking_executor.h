#pragma once

#include <absl/container/inlined_vector.h>
#include <pthread.h>

#include "base/background_threads.h"
#include "net/event_loop.h"

namespace spotps::net {

// An executor whose tasks hold one mutex instead of sharing one thread. The thread that receives a
// request or finishes a write then handles that event itself, without waking another. Timers and
// posted tasks run on an EventLoop. See journal/server-threads.md.
class LockingExecutor final : public base::Executor {
 public:
  LockingExecutor(EventLoop& loop, size_t compute_thread_count)
      : loop_(loop), compute_threads_(compute_thread_count) {}
  ~LockingExecutor() override { shut_down(); }

  // Drops all later tasks, and waits for the work that its own threads have started.
  void shut_down();

  base::TimePoint now() const override { return loop_.now(); }
  uint64_t generate_random() override { return loop_.generate_random(); }
  void post(base::Task task) override;
  void post_after(base::Duration delay, base::Task task) override;
  void run_in_background(base::Task work, base::Task completion) override;

  // Runs task on the calling thread, or posts it if that thread is within a task. Thread-safe.
  void dispatch(base::Task task);

  // Like dispatch, and the calling thread then runs the computations that task has submitted.
  // Requires that it is not within a task.
  void dispatch_and_compute(base::Task task);

  // Runs work, which must not block, without the mutex. Thread-safe.
  void submit_computation(base::Task work);

  // Runs action, which must be short, once the calling thread does not hold the mutex.
  static void defer(base::Task action);

 private:
  struct BackgroundWork {
    base::Task work;
    base::Task completion;
  };

  using TaskList = absl::InlinedVector<base::Task, 4>;

  // What a thread does after its task. It accepts no work for which the pointer is null.
  struct Continuation {
    TaskList* computations = nullptr;
    BackgroundWork* background_work = nullptr;
    TaskList deferred_actions;
  };

  void run_task(base::Task task, Continuation continuation);
  void run_background_work(BackgroundWork next);

  static thread_local Continuation* continuation_;  // Set while this thread is within a task.

  EventLoop& loop_;
  // It spins briefly before it sleeps, because a task is shorter than a wake-up.
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
  bool is_shut_down_ = false;
  base::BackgroundThreads compute_threads_;
  base::BackgroundThreads background_threads_;
};

}  // namespace spotps::net
