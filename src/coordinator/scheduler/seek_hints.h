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
    pb::WorkerUpdate::Range& assignment = *update.mutable_assignments()->rbegin();
    const auto next = hints_.upper_bound(assignment.begin());
    if (next == hints_.begin()) return;
    int word_count = 0;
    for (const auto& earlier : update.assignments()) word_count += earlier.seek_hint_size();
    if (word_count <= kMaxUpdateWordCount)
      *assignment.mutable_seek_hint() = std::prev(next)->second.words();
  }

 private:
  // Keeps an update below net::kMaxFrameHeaderBytes.
  static constexpr int kMaxUpdateWordCount = 1 << 19;

  std::map<protocol::UnitIndex, pb::HeldUnits::SeekHint> hints_;
};

}  // namespace spotps::coordinator
