#pragma once

#include <absl/container/btree_map.h>

#include <utility>
#include <variant>
#include <vector>

#include "protocol/unit_range.h"

namespace spotps::protocol {

// Disjoint, non-empty ranges of units, each with a value. Adjacent ranges are not merged. Every
// change invalidates all pointers to entries.
template <typename Value>
class RangeMap {
 public:
  struct Entry {
    UnitRange units;
    Value value;
  };

  bool empty() const { return entries_by_end_.empty(); }
  size_t size() const { return entries_by_end_.size(); }

  // These iterate over pairs of units.end and Entry, in ascending order.
  auto begin() const { return entries_by_end_.begin(); }
  auto end() const { return entries_by_end_.end(); }

  // Returns the entry that contains index, or else the next one; null if there is none.
  const Entry* find_next(UnitIndex index) const {
    const auto entry = entries_by_end_.upper_bound(index);
    return entry == entries_by_end_.end() ? nullptr : &entry->second;
  }

  const Entry* find(UnitIndex index) const {
    const Entry* entry = find_next(index);
    return entry != nullptr && entry->units.contains(index) ? entry : nullptr;
  }

  // Requires find(index).
  Value& at(UnitIndex index) { return entries_by_end_.upper_bound(index)->second.value; }

  bool overlaps(UnitRange units) const {
    const Entry* entry = find_next(units.begin);
    return entry != nullptr && entry->units.overlaps(units);
  }

  bool covers(UnitRange units) const {
    while (!units.empty()) {
      const Entry* entry = find(units.begin);
      if (entry == nullptr) return false;
      units.begin = entry->units.end;
    }
    return true;
  }

  // Returns the parts of units that entries cover, one for each entry.
  std::vector<UnitRange> list_overlaps(UnitRange units) const {
    std::vector<UnitRange> parts;
    for (; overlaps(units); units.begin = parts.back().end) {
      parts.push_back(find_next(units.begin)->units.intersect(units));
    }
    return parts;
  }

  // Returns the parts of units that no entry covers.
  std::vector<UnitRange> list_gaps(UnitRange units) const {
    std::vector<UnitRange> gaps;
    while (overlaps(units)) {
      const UnitRange covered = find_next(units.begin)->units;
      if (covered.begin > units.begin) gaps.push_back({units.begin, covered.begin});
      units.begin = covered.end;
    }
    if (!units.empty()) gaps.push_back(units);
    return gaps;
  }

  // Requires !overlaps(units). Ignores an empty range.
  void insert(UnitRange units, Value value = {}) {
    if (!units.empty()) entries_by_end_.emplace(units.end, Entry{units, std::move(value)});
  }

  // Returns the erased parts in ascending order. The rest of a cut entry keeps its value.
  std::vector<Entry> erase(UnitRange units) {
    std::vector<Entry> parts;
    while (overlaps(units)) {
      const auto position = entries_by_end_.upper_bound(units.begin);
      Entry entry = std::move(position->second);
      entries_by_end_.erase(position);
      insert({entry.units.begin, units.begin}, entry.value);
      insert({units.end, entry.units.end}, entry.value);
      parts.push_back({entry.units.intersect(units), std::move(entry.value)});
    }
    return parts;
  }

  // Erases all of each entry that overlaps units.
  void erase_entries(UnitRange units) {
    while (overlaps(units)) entries_by_end_.erase(entries_by_end_.upper_bound(units.begin));
  }

 private:
  absl::btree_map<UnitIndex, Entry> entries_by_end_;
};

using RangeSet = RangeMap<std::monostate>;

}  // namespace spotps::protocol
