#pragma once

#include <functional>
#include <random>
#include <string>
#include <vector>

#include "base/executor.h"

namespace spotps::simulation {

using namespace std::chrono_literals;

// Virtual time, the event queue and the only source of randomness. A seed determines a whole run.
class Simulator {
 public:
  explicit Simulator(uint64_t seed) : random_engine_(seed) {}

  base::TimePoint now() const { return now_; }

  // Tasks with equal times run in the order of scheduling.
  void schedule(base::Duration delay, base::Task task);

  // Runs events until is_done returns true, and returns false if timeout passes first or a
  // violation is reported.
  bool run_until(const std::function<bool()>& is_done, base::Duration timeout);
  void run_for(base::Duration duration);

  uint64_t generate_random() { return random_engine_(); }
  // Returns an integer in [low, high].
  uint64_t draw_integer(uint64_t low, uint64_t high) {
    return low + generate_random() % (high - low + 1);
  }
  bool draw_boolean(double probability) {
    return static_cast<double>(generate_random() >> 11) * 0x1p-53 < probability;
  }
  // Log-uniform, so that each order of magnitude is equally likely.
  base::Duration draw_duration(base::Duration low, base::Duration high);

  // Records a broken promise. The first one ends the run.
  void report_violation(const std::string& description);
  const std::string& get_violation() const { return violation_; }

  // A slow disk adds the time for which a call would have blocked; SimulatedProcess consumes it.
  base::Duration blocked_duration{};

  // Prints a line with the virtual time, if tracing is enabled.
  void trace(std::string_view text) const;
  bool is_tracing = false;

  // A hash of the times of all events so far; equal in two runs of one seed.
  uint64_t get_event_hash() const { return event_hash_; }

 private:
  struct Event {
    base::TimePoint time;
    uint64_t sequence;
    base::Task task;

    bool operator<(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  std::mt19937_64 random_engine_;
  base::TimePoint now_{1000s};
  std::vector<Event> event_heap_;
  uint64_t event_count_ = 0;
  uint64_t event_hash_ = 0;
  std::string violation_;
};

}  // namespace spotps::simulation
