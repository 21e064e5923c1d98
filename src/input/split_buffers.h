#pragma once

#include <list>
#include <memory>

#include "input/input_budget.h"
#include "object_store/read_buffer.h"

namespace spotps::input {

// The fetched bytes that the streams of a split share.
struct SplitBuffer {
  UnitRange split;
  std::shared_ptr<object_store::ReadBuffer> buffer;
  MemoryReservation memory;
};

// Makes the buffers of remote splits, and retains those of the latest splits that were read in
// part. Not thread-safe.
class SplitBuffers {
 public:
  explicit SplitBuffers(InputBudget& budget) : budget_(budget) {}

  uint64_t estimate_size(const InputTraits& traits, UnitRange split) const;

  // units is the part of split that is read first.
  std::shared_ptr<SplitBuffer> make_buffer(const InputTraits& traits, UnitRange split,
                                           UnitRange units);

  // Returns null unless the buffer of split is retained.
  std::shared_ptr<SplitBuffer> find_retained_buffer(UnitRange split) const;

  // Fails the buffer's reads, and no longer retains it.
  void cancel_buffer(const std::shared_ptr<SplitBuffer>& buffer);
  void drop_unused_buffers();

 private:
  uint64_t get_capacity() const;

  InputBudget& budget_;
  std::list<std::shared_ptr<SplitBuffer>> retained_buffers_;
};

}  // namespace spotps::input
