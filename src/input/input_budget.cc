#include "input/input_budget.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/background_threads.h"
#include "base/environment.h"
#include "base/free_memory.h"
#include "input/run_builder.h"

namespace spotps::input {
namespace {

// This many bytes of other streams' rows hardly delay a scan.
constexpr uint64_t kMaxCompanionSize = 4 << 20;

// Returns the bytes that `spotps train` leaves to each of its workers, or else UINT64_MAX.
uint64_t read_memory_share() {
  constexpr uint64_t kMinShare = 16 << 20;
  uint64_t share = 0;
  return absl::SimpleAtoi(base::get_environment_value({"SPOTPS_INPUT_MEMORY_SHARE"}), &share)
             ? std::max(share, kMinShare)
             : UINT64_MAX;
}

// A worker with fewer threads than cores probably shares its machine with other workers.
uint64_t choose_default_budget(uint32_t thread_count) {
  constexpr uint64_t kMinSharedBudget = 2ULL << 30;  // Holds a shuffled split.
  const uint64_t byte_count = base::measure_free_memory() / 2;
  return std::min({byte_count, read_memory_share(),
                   std::max(byte_count * thread_count / base::get_cpu_count(), kMinSharedBudget)});
}

}  // namespace

InputBudget::InputBudget(uint64_t byte_count, uint32_t thread_count)
    : size_(byte_count > 0 ? byte_count : choose_default_budget(thread_count)),
      max_entry_count_(std::clamp<uint64_t>(size_ / 3 / (kBuilderEntrySize + kPreparedEntrySize), 1,
                                            kMaxRunEntryCount)),
      entry_limit_(max_entry_count_) {
  spdlog::debug("the input memory is {} MiB", size_ >> 20);
}

void InputBudget::lower_entry_limit(uint64_t entry_count) {
  entry_limit_ = std::min(entry_limit_.load(), entry_count);
}

void InputBudget::raise_entry_limit() {
  entry_limit_ = std::min(entry_limit_ + entry_limit_ / 16, max_entry_count_);
}

uint64_t InputBudget::get_companion_capacity(const InputTraits& traits, UnitRange units) const {
  return traits.scans_whole_split(units) ? std::min(size_ / 4, kMaxCompanionSize) : 0;
}

}  // namespace spotps::input
