#include "input/standby_reads.h"

#include <spdlog/spdlog.h>

#include "data/input_segments.h"

namespace spotps::input {
namespace {

// A failure loses all that was decoded, and delays no unit.
constexpr std::chrono::seconds kRetryTimeout(60);

// Returns null if unit has no rows.
const pb::InputFile* find_first_file(const UnitInput& input, uint64_t unit) {
  const std::vector<PositionRange> ranges = input.list_ranges({unit, unit + 1});
  if (ranges.empty() || input.get_manifest().files().empty()) return nullptr;
  return &input.get_manifest().files(data::find_file_index(input.get_manifest(), ranges[0].begin));
}

}  // namespace

data::SeekIndex::Point find_resume_point(const UnitInput& input, uint64_t unit,
                                         const data::SeekHint& hint) {
  if (input.is_shuffled() || input.find_split(unit).begin == unit) return nullptr;
  const pb::InputFile* file = find_first_file(input, unit);
  return file ? data::SeekIndex(hint).find_point(data::hash_file(*file), UINT64_MAX) : nullptr;
}

void StandbyReads::follow_hint(const UnitInput& input, uint64_t unit, const data::SeekHint& hint) {
  const data::SeekIndex::Point point = find_resume_point(input, unit, hint);
  const pb::InputFile* file =
      point && point->stream().is_slow_to_resume() ? find_first_file(input, unit) : nullptr;
  const uint64_t first_unit = input.find_split(unit).begin;
  const std::lock_guard lock(mutex_);
  if (const auto entry = reads_.find(first_unit);
      entry != reads_.end() && &entry->second->decoder->get_file() != file) {
    entry->second->decoder->cancel_decoding();
    reads_.erase(entry);
  }
  if (file == nullptr) return;
  std::shared_ptr<Read>& read = reads_[first_unit];
  if (!read) {
    auto buffer = std::make_shared<object_store::ReadBuffer>(buffer_capacity_, kRetryTimeout, unit);
    read.reset(new Read{std::make_shared<data::StandbyDecoder>(*file, std::move(buffer)),
                        MemoryReservation(used_size_)});
    read->memory.set_size(buffer_capacity_ + input.get_manifest().reader_byte_count());
  }
  read->next_state = point->stream();
  read->decoder->resume_decoding();
  if (!std::exchange(read->is_running, true)) threads_.submit([this, read] { run_decoder(*read); });
}

std::shared_ptr<data::StandbyDecoder> StandbyReads::find_decoder(const UnitInput& input,
                                                                 uint64_t unit) {
  const std::lock_guard lock(mutex_);
  const auto entry = reads_.find(input.find_split(unit).begin);
  return entry == reads_.end() ? nullptr : entry->second->decoder;
}

bool StandbyReads::is_faster_than_reader(const UnitInput& input, uint64_t unit) {
  const std::shared_ptr<data::StandbyDecoder> decoder = find_decoder(input, unit);
  return decoder && decoder->is_faster_than_reader();
}

void StandbyReads::shut_down() {
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [first_unit, read] : reads_) read->decoder->cancel_decoding();
    reads_.clear();
  }
  threads_.shut_down();
}

void StandbyReads::run_decoder(Read& read) {
  std::unique_lock lock(mutex_);
  while (const auto state = std::exchange(read.next_state, std::nullopt)) {
    lock.unlock();
    const Status status = read.decoder->advance_to(*state);
    spdlog::debug("standby decoding to byte {} of a frame's text has ended: {}",
                  state->skipped_byte_count(), status.ok() ? "ok" : status.message());
    lock.lock();
  }
  read.is_running = false;
}

}  // namespace spotps::input
