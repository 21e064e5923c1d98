#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>
#include <vector>

#include "simulation/simulator.h"

namespace spotps::simulation {

// Each write replaces one value of a key, conditionally, so the writes form a tree. Reports a
// violation unless the acknowledged ones lie on one path. A value is a write's number, or "".
class WriteChecker {
 public:
  explicit WriteChecker(Simulator& simulator) : simulator_(simulator) {}

  // Returns the value of a new write.
  std::string add_write(const std::string& replaced_value) {
    writes_.push_back({parse_value(replaced_value), count_writes(replaced_value) + 1});
    return std::to_string(writes_.size() - 1);
  }

  // Returns the length of the path to value.
  uint64_t count_writes(const std::string& value) const {
    return writes_[parse_value(value)].depth;
  }

  void acknowledge(const std::string& value) {
    const size_t number = parse_value(value);
    size_t ancestor = std::max(number, latest_number_);
    while (ancestor > std::min(number, latest_number_)) ancestor = writes_[ancestor].parent;
    if (ancestor != std::min(number, latest_number_)) {
      simulator_.report_violation(fmt::format(
          "the acknowledged write {} is lost: {} does not follow it", latest_number_, number));
    }
    latest_number_ = std::max(number, latest_number_);
  }

  // Only the writes up to value must be kept from here on. Returns the value that it replaces.
  std::string reset_acknowledged(const std::string& value) {
    return std::to_string(std::exchange(latest_number_, parse_value(value)));
  }

  // Returns whether a write was acknowledged that add_write returned after get_write_count.
  size_t get_write_count() const { return writes_.size(); }
  bool has_acknowledged_since(size_t write_count) const { return latest_number_ >= write_count; }

 private:
  struct Write {
    size_t parent = 0;
    uint64_t depth = 0;
  };

  static size_t parse_value(const std::string& value) {
    return value.empty() ? 0 : std::stoull(value);
  }

  Simulator& simulator_;
  std::vector<Write> writes_{1};
  size_t latest_number_ = 0;
};

}  // namespace spotps::simulation
