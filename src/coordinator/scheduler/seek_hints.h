#pragma once

#include <map>

#include "protocol/messages.pb.h"
#include "protocol/unit_range.h"

namespace spotps::coordinator {

// Relays a hint from the reader of one part of a split to the readers of its later parts.
class SeekHints {
 public:
  // Keeps only the hints that can be the nearest for one of uncommitted_units.
  void add_hints(const pb::HeldUnits& input, const protocol::RangeSet& uncommitted_units) {
    if (input.seek_hints().empty()) return;
    for (const pb::HeldUnits::SeekHint& hint : input.seek_hints()) hints_[hint.unit_index()] = hint;
    for (auto hint = hints_.begin(); hint != hints_.end();) {
      const auto next = std::next(hint);
      const protocol::UnitIndex end = next == hints_.end() ? protocol::kAllUnits.end : next->first;
      if (!uncommitted_units.overlaps({hint->first, end})) hints_.erase(hint);
      hint = next;
    }
  }

  // Sets the hint of the last assignment of update. A reader ignores a hint for other bytes.
  void attach_nearest_hint(pb::WorkerUpdate& update) const {
    pb::WorkerUpdate::Range& assignment = *update.mutable_assignments()->rbegin();
    const auto next = hints_.upper_bound(assignment.begin());
    if (next == hints_.begin()) return;
    const auto& words = std::prev(next)->second.words();
    int word_count = words.size();
    for (const auto& earlier : update.assignments()) word_count += earlier.seek_hint_size();
    if (word_count <= kMaxUpdateWordCount) *assignment.mutable_seek_hint() = words;
  }

 private:
  // Keeps an update below net::kMaxFrameHeaderBytes. A word takes up to 10 bytes.
  static constexpr int kMaxUpdateWordCount = 3 << 18;

  std::map<protocol::UnitIndex, pb::HeldUnits::SeekHint> hints_;
};

}  // namespace spotps::coordinator
