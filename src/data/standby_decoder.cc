#include "data/standby_decoder.h"

#include "data/paced_source.h"
#include "data/seek_index.h"

namespace spotps::data {
namespace {

constexpr uint64_t kStepSize = 4 << 20;  // Of text. take_stream waits for at most one step.
// More than the reader's, so that a standby that lags gets the larger share of a common link.
constexpr uint64_t kRequestCount = 2 * PacedSource::kMaxFollowedRequestCount;
constexpr uint64_t kMinRequestSize = 64 << 10;

}  // namespace

void StandbyDecoder::cancel_decoding() {
  is_suspended_ = true;
  buffer_->cancel_reads();
}

Status StandbyDecoder::advance_to(const pb::ByteStreamState& state) {
  const auto start_time = std::chrono::steady_clock::now();
  bool is_first_point = false;  // The prefetch hides the time to any later one.
  while (!is_suspended_) {
    const std::lock_guard lock(mutex_);
    if (!source_) {
      ASSIGN_OR_RETURN(source_, open_input_file(file_, buffer_.get()));
      is_first_point = true;
    }
    if (stream_ && !stream_->precedes(state)) stream_.reset();
    const uint64_t text_offset = stream_ ? stream_->save_state().skipped_byte_count() : 0;
    if (text_offset == state.skipped_byte_count()) {
      // Below kMaxStoredFrameSize, only the reader's time can have made the point slow to resume.
      if (is_first_point && stream_ && state.is_slow_to_resume() &&
          stream_->get_stored_offset() - state.stored_offset() < kMaxStoredFrameSize / 2) {
        is_faster_than_reader_ =
            2 * (std::chrono::steady_clock::now() - start_time) < kMaxFrameTime;
      }
      break;
    }
    const uint64_t offset = stream_ ? stream_->get_stored_offset() : state.stored_offset();
    const uint64_t size =
        std::max(buffer_->get_prefetch_capacity() / kRequestCount, kMinRequestSize);
    for (uint64_t index = offset / size; index < offset / size + kRequestCount; ++index)
      source_->prefetch_ranges({{std::max(index * size, offset), (index + 1) * size}});
    pb::ByteStreamState step = state;
    step.set_skipped_byte_count(std::min(text_offset + kStepSize, state.skipped_byte_count()));
    ASSIGN_OR_RETURN(stream_, ByteStream::resume(file_, *source_, step, std::move(stream_)));
  }
  return {};
}

std::unique_ptr<ByteStream> StandbyDecoder::take_stream(const pb::InputFile& file,
                                                        const pb::ByteStreamState& state) {
  if (hash_file(file) != hash_file(file_)) return nullptr;
  is_suspended_ = true;
  const std::lock_guard lock(mutex_);
  return stream_ && stream_->precedes(state) ? std::move(stream_) : nullptr;
}

}  // namespace spotps::data
