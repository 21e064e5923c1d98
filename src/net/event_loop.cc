#include "net/event_loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <random>

#include "base/background_threads.h"

namespace spotps::net {
namespace {

// Bulk tasks yield to other tasks after this long.
constexpr base::Duration kBulkTimeSlice = std::chrono::milliseconds(1);

// The other half of the CPUs is for established connections.
size_t get_computation_thread_count() { return std::clamp(base::get_cpu_count() / 2, 1, 8); }

struct SignalHandler {
  SignalHandler(asio::io_context& io_context, std::function<void(int)> callback)
      : signals(io_context), callback(std::move(callback)) {}

  void wait_for_signal() {
    signals.async_wait([this](asio::error_code error, int signal_number) {
      if (error) return;
      wait_for_signal();
      callback(signal_number);
    });
  }

  asio::signal_set signals;
  std::function<void(int)> callback;
};

std::mt19937_64 make_random_engine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct EventLoop::State {
  asio::io_context io_context{1};
  std::list<SignalHandler> signal_handlers;
  std::deque<base::Task> deferred_tasks;
  std::deque<base::Task> bulk_tasks;  // run_bulk_tasks is posted or running unless this is empty.
  std::mt19937_64 random_engine = make_random_engine();
  base::BackgroundThreads background_threads;
  base::BackgroundThreads computation_threads{get_computation_thread_count()};
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() { shut_down(); }

void EventLoop::run() {
  auto work_guard = asio::make_work_guard(state_->io_context);
  do {
    run_deferred_tasks();
  } while (state_->io_context.run_one() > 0);
  work_guard.reset();  // Stops an idle context, so it must precede the restart.
  state_->io_context.restart();
}

void EventLoop::run_once(base::Duration timeout) {
  const auto work_guard = asio::make_work_guard(state_->io_context);
  state_->io_context.restart();
  run_deferred_tasks();
  state_->io_context.run_one_for(timeout);
}

void EventLoop::run_deferred_tasks() {
  while (!state_->deferred_tasks.empty()) {
    base::Task task = std::move(state_->deferred_tasks.front());
    state_->deferred_tasks.pop_front();
    task();
  }
}

void EventLoop::post_bulk(base::Task task) {
  if (state_->bulk_tasks.empty()) post([this] { run_bulk_tasks(); });
  state_->bulk_tasks.push_back(std::move(task));
}

void EventLoop::run_bulk_tasks() {
  const base::TimePoint end_time = now() + kBulkTimeSlice;
  for (std::deque<base::Task>& tasks = state_->bulk_tasks; !tasks.empty(); tasks.pop_front()) {
    if (now() >= end_time || state_->io_context.stopped())
      return post([this] { run_bulk_tasks(); });
    tasks.front()();
    run_deferred_tasks();
  }
}

void EventLoop::stop() { state_->io_context.stop(); }

void EventLoop::shut_down() {
  stop();
  state_->background_threads.shut_down();
  state_->computation_threads.shut_down();
}

void EventLoop::handle_signals(std::initializer_list<int> signal_numbers,
                               std::function<void(int)> handler) {
  auto& added = state_->signal_handlers.emplace_back(state_->io_context, std::move(handler));
  for (const int signal_number : signal_numbers) added.signals.add(signal_number);
  added.wait_for_signal();
}

base::TimePoint EventLoop::now() const { return std::chrono::steady_clock::now(); }

uint64_t EventLoop::generate_random() { return state_->random_engine(); }

void EventLoop::post(base::Task task) { asio::post(state_->io_context, std::move(task)); }

void EventLoop::post_after(base::Duration delay, base::Task task) {
  auto timer = std::make_shared<asio::steady_timer>(state_->io_context, delay);
  timer->async_wait([this, timer, task = std::move(task)](asio::error_code) mutable {
    state_->bulk_tasks.empty() ? task() : post_bulk(std::move(task));
  });
}

void EventLoop::run_in_background(base::Task work, base::Task completion) {
  state_->background_threads.submit(append_completion(std::move(work), std::move(completion)));
}

void EventLoop::run_computation(base::Task work, base::Task completion) {
  state_->computation_threads.submit(append_completion(std::move(work), std::move(completion)));
}

base::Task EventLoop::append_completion(base::Task work, base::Task completion) {
  return [this, work = std::move(work), completion = std::move(completion)]() mutable {
    work();
    work = nullptr;
    post(std::move(completion));
  };
}

void EventLoop::defer(base::Task task) { state_->deferred_tasks.push_back(std::move(task)); }

asio::io_context& EventLoop::get_io_context() { return state_->io_context; }

}  // namespace spotps::net
