#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "etcd/key_value_store.h"
#include "protocol/identifiers.h"

namespace spotps::coordinator {

// LogTail.format_version, which covers all keys and values below. Earlier ones are subsets.
// It must rise with every field that an earlier release would ignore and so run a job wrongly.
constexpr uint32_t kStoreFormatVersion = 5;

// The layout of the store, in key order:
//   base        the EncodedJobState at the truncation point
//   history/N   the HistoryPage that ends with the job's Nth committed unit
//   log/N       the LogBatch of index N
//   tail        the LogTail
// The hash chain covers the batches, and every other value has a checksum; see value_checksum.h.
// Keys of other clusters can sort between these, so no range spans two kinds of key.
class StoreKeys {
 public:
  explicit StoreKeys(std::string prefix) : prefix_(std::move(prefix)) {}

  std::string get_base_key() const { return prefix_ + "base"; }
  std::string get_tail_key() const { return prefix_ + "tail"; }
  std::string get_batch_key(protocol::LogIndex index) const {
    return fmt::format("{}log/{:020}", prefix_, index);
  }
  std::string get_history_key(uint64_t end_unit_count) const {
    return fmt::format("{}history/{:020}", prefix_, end_unit_count);
  }

  etcd::KeyRange get_base_range() const { return {get_base_key(), get_base_key() + '\0'}; }

  // batch_count batches from first_index and then the tail, so that one read sees both
  // consistently.
  std::vector<etcd::KeyRange> get_suffix_ranges(protocol::LogIndex first_index,
                                                size_t batch_count) const {
    return {{get_batch_key(first_index), get_batch_key(first_index + batch_count)},
            {get_tail_key(), get_tail_key() + '\0'}};
  }

  // Starts with the page that holds the unit of index unit_index.
  etcd::KeyRange get_history_range(uint64_t unit_index) const {
    return {get_history_key(unit_index + 1), get_history_key(UINT64_MAX)};
  }

 private:
  std::string prefix_;
};

}  // namespace spotps::coordinator
