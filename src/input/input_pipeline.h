#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "input/run_builder.h"
#include "input/unit_source.h"

namespace spotps::input {

struct PipelineOptions {
  std::vector<UnitInput> inputs;  // In the order of their units.
  uint32_t partition_count = 1;
  uint32_t thread_count = 1;
  uint64_t memory_byte_count = 0;  // 0 selects half of the memory that the process may still use.
  std::function<std::unique_ptr<RunBuilder>()> make_builder;

  // These are called on the pipeline's threads. examples counts against the memory until its
  // last reference is dropped. A failure abandons the later units of the same split.
  std::function<void(UnitRange units, std::shared_ptr<void> examples)> on_ready;
  std::function<void(uint64_t unit, const Status& error)> on_failure;
  // hint serves a read from unit on. Precedes on_ready for the run that ends at unit.
  std::function<void(uint64_t unit, data::SeekHint hint)> on_seek_hint = [](auto&&...) {};
  std::function<void(bool is_active)> on_activity = [](bool) {};
};

// Fetches, decodes and prepares the runs of a worker's splits on background threads of low
// priority, oldest first and within a memory budget. A run that is older than almost all others
// ignores the budget, so that later splits cannot block the job. Thread-safe.
class InputPipeline {
 public:
  explicit InputPipeline(PipelineOptions options);
  // Interrupts the threads and waits for them. Prepared runs stay valid.
  ~InputPipeline();

  // Runs have at most run_length units of one clock, and fewer if their rows are too many.
  void add_split(UnitRange units, uint64_t run_length, const data::SeekHint& seek_hint = {});
  void remove_units(UnitRange units);
  // Prepares these few units before older ones, with one more thread and beyond the budget. Call
  // before their add_split.
  void prioritize_units(UnitRange units);

  // Returns a number that grows while rows are decoded, or requests receive bytes or responses.
  uint64_t get_progress_count() const;
  // Whether units wait only until prepared runs are dropped.
  bool is_waiting_for_memory() const;
  // Returns the units of remote input that wait only for their decoding.
  std::vector<UnitRange> list_fetched_ranges() const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace spotps::input
