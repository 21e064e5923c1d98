#pragma once

#include <map>

#include "protocol/messages.pb.h"
#include "protocol/unit_range.h"

namespace spotps::coordinator {

// Relays a hint from the reader of one part of a split to the readers of its later parts.
class SeekHints {
 public:
  // Keeps only the hints that can be the nearest for one of uncommitted_units.
  void add_hints(const pb::HeldUnits& input, protocol::UnitRange uncommitted_units) {
    for (const pb::HeldUnits::SeekHint& hint : input.seek_hints()) {
      if (hint.unit_index() < uncommitted_units.end) hints_[hint.unit_index()] = hint;
    }
    while (hints_.size() > 1 && std::next(hints_.begin())->first <= uncommitted_units.begin) {
      hints_.erase(hints_.begin());
    }
  }

  // Sets the hint of the last assignment of update. A reader ignores a hint for other bytes.
  void attach_nearest_hint(pb::WorkerUpdate& update) const {
    int word_count = 0;
    for (const auto& assignment : update.assignments()) word_count += assignment.seek_hint_size();
    if (word_count > kMaxUpdateWordCount) return;
    pb::WorkerUpdate::Range& assignment = *update.mutable_assignments()->rbegin();
    if (const auto* hint = find_nearest_hint(assignment.begin()))
      *assignment.mutable_seek_hint() = hint->words();
  }

  // Returns the last hint at or before index, or null.
  const pb::HeldUnits::SeekHint* find_nearest_hint(protocol::UnitIndex index) const {
    const auto next = hints_.upper_bound(index);
    return next == hints_.begin() ? nullptr : &std::prev(next)->second;
  }

  // Returns the first hint at or after index, or null.
  const pb::HeldUnits::SeekHint* find_next_hint(protocol::UnitIndex index) const {
    const auto entry = hints_.lower_bound(index);
    return entry == hints_.end() ? nullptr : &entry->second;
  }

 private:
  // Keeps an update below net::kMaxFrameHeaderBytes.
  static constexpr int kMaxUpdateWordCount = 1 << 19;

  std::map<protocol::UnitIndex, pb::HeldUnits::SeekHint> hints_;
};

}  // namespace spotps::coordinator
