// The worker of the part `share` of deep_traffic.py.
// Usage: deep_share_worker KEYS_PER_UNIT KEY_SPACE_SIZE INITIAL_KEY_COUNT UNIT_INTERVAL_US

#include <cmath>
#include <iostream>
#include <vector>

#include "base/hash.h"
#include "pull_push_loop.h"

namespace spotps {
namespace {

constexpr size_t kDenseRowCount = 3;

// Distinct for distinct ranks below 2^32, with the 38 bits of a synthetic row's key.
uint64_t make_key(uint64_t rank) {
  constexpr uint64_t kFieldCount = 39;
  return (1 + rank % kFieldCount) << 32 | static_cast<uint32_t>(rank * 0x9e3779b1);
}

// Returns the first rank of each of key_count ranges, and the end of the last. One rank from each
// range gives the distinct keys of a run with Zipf's law of exponent 1.
std::vector<uint64_t> divide_ranks(size_t key_count, double key_space_size) {
  std::vector<uint64_t> bounds(key_count + 1, 0);
  for (size_t index = 1; index <= key_count; ++index) {
    const double previous = static_cast<double>(bounds[index - 1]) + 1;
    const double ratio = std::pow(key_space_size / previous, 1.0 / (key_count + 1 - index));
    bounds[index] = std::max<uint64_t>(bounds[index - 1] + 1, std::llround(previous * ratio) - 1);
  }
  return bounds;
}

Status run_worker(size_t key_count, uint64_t key_space_size, uint64_t initial_key_count,
                  std::chrono::microseconds unit_interval) {
  const std::vector<uint64_t> bounds = divide_ranks(key_count, key_space_size);
  const auto draw_keys = [&](int64_t /*clock*/, uint64_t unit_index, std::span<uint64_t> keys) {
    const bool is_initial = unit_index < initial_key_count / key_count;
    for (size_t index = 0; index < key_count; ++index) {
      const uint64_t position = unit_index * key_count + index;
      const uint64_t offset =
          (base::mix64(position) >> 32) * (bounds[index + 1] - bounds[index]) >> 32;
      keys[index] = make_key(is_initial ? position : bounds[index] + offset);
    }
    return Status();
  };
  return run_pull_push_worker(key_count, draw_keys, /*pipeline_depth=*/2, unit_interval,
                              /*first_gradient=*/1, kDenseRowCount);
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  SPOTPS_CHECK(argc == 5);
  const spotps::Status status =
      spotps::run_worker(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]),
                         std::chrono::microseconds(std::stoul(argv[4])));
  if (status.ok()) return 0;
  std::cerr << status.message() << '\n';
  return 1;
}
