#include "input/split_buffers.h"

#include <algorithm>
#include <chrono>

namespace spotps::input {
namespace {

constexpr uint64_t kMaxCapacity = 512 << 20;  // Two row groups of the largest common size.
constexpr size_t kMaxRetainedCount = 2;
// The coordinator retries a split, and needs the error within seconds to name the cause.
constexpr std::chrono::seconds kRetryTimeout(3);

}  // namespace

uint64_t SplitBuffers::estimate_size(const InputTraits& traits, UnitRange split) const {
  return std::min<uint64_t>(get_capacity(),
                            traits.estimate_entry_count(split) * traits.stored_entry_size);
}

std::shared_ptr<SplitBuffer> SplitBuffers::make_buffer(const InputTraits& traits, UnitRange split,
                                                       UnitRange units) {
  std::shared_ptr<SplitBuffer> buffer(new SplitBuffer{
      split, std::make_shared<object_store::ReadBuffer>(get_capacity(), kRetryTimeout, units.begin),
      budget_.make_reservation()});
  buffer->memory.set_size(estimate_size(traits, split));
  if (units != split && traits.has_overlapping_parts) retained_buffers_.push_back(buffer);
  if (retained_buffers_.size() > kMaxRetainedCount) retained_buffers_.pop_front();
  return buffer;
}

std::shared_ptr<SplitBuffer> SplitBuffers::find_retained_buffer(UnitRange split) const {
  const auto buffer = std::ranges::find(retained_buffers_, split, &SplitBuffer::split);
  return buffer == retained_buffers_.end() ? nullptr : *buffer;
}

void SplitBuffers::cancel_buffer(const std::shared_ptr<SplitBuffer>& buffer) {
  buffer->buffer->cancel_reads();
  std::erase(retained_buffers_, buffer);
}

void SplitBuffers::drop_unused_buffers() {
  std::erase_if(retained_buffers_, [](const auto& buffer) { return buffer.use_count() == 1; });
}

uint64_t SplitBuffers::get_capacity() const {
  return std::min(budget_.get_size() / 4, kMaxCapacity);
}

}  // namespace spotps::input
