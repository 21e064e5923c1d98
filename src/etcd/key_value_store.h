#pragma once

#include <absl/functional/any_invocable.h>

#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::etcd {

struct KeyValue {
  std::string key;
  std::string value;
};

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive.
};

// Applies atomically if condition.key has condition.value, or is absent and that value is empty.
// At most 128 operations and 1.5 MiB.
struct Transaction {
  KeyValue condition;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletions;  // Must not overlap puts.
  // Saves one write. If the result has `applied` set, a recovery of the store can then undo this
  // transaction, until another that started after that result has returned one too.
  bool is_provisional = false;
};

struct TransactionResult {
  bool applied = false;
  std::string current_value;  // If not applied: the value of condition.key; empty if absent.
};

// Returns whether status is etcd's, or its gRPC server's, refusal of a request for its size.
inline bool is_request_too_large(const Status& status) {
  return status.code() == ErrorCode::kFailedPrecondition &&
         (status.message().find("request is too large") != std::string::npos ||
          status.message().find("message larger than max") != std::string::npos);
}

// The linearizable store that holds the commit log: etcd, or the simulation's model of it. Each
// callback runs exactly once, on the caller's executor, within a timeout.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // After an error the outcome is unknown: the transaction may still apply at any later time.
  virtual void execute_transaction(Transaction transaction,
                                   absl::AnyInvocable<void(Result<TransactionResult>)> done) = 0;

  // Returns the first `limit` entries of range, in key order.
  void read_range(KeyRange range, size_t limit,
                  absl::AnyInvocable<void(Result<std::vector<KeyValue>>)> done) {
    read_ranges({std::move(range)}, limit, std::move(done));
  }

  // Returns the concatenated results of read_range for each of ranges, at one instant.
  virtual void read_ranges(std::vector<KeyRange> ranges, size_t limit,
                           absl::AnyInvocable<void(Result<std::vector<KeyValue>>)> done) = 0;

  // Reports that a read has returned a damaged value. Later requests go to another member.
  virtual void report_damaged_read() = 0;

  // Discards overwritten and deleted values. Best effort.
  virtual void compact() = 0;
};

}  // namespace spotps::etcd
