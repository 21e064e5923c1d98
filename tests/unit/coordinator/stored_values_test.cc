#include "coordinator/log/stored_values.h"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.h"
#include "coordinator/log/history.h"
#include "etcd/value_checksum.h"

namespace spotps::coordinator {
namespace {

constexpr uint64_t kWriteCount = 9;

// A running job with a base state at batch 4, one history page and two batches. Every checksum
// depends on seed.
std::vector<etcd::KeyValue> make_entries(const StoreKeys& keys, bool has_checksums,
                                         uint64_t seed = 0) {
  const auto serialize_value = [has_checksums](const google::protobuf::MessageLite& message) {
    return has_checksums ? etcd::serialize_with_checksum(message) : message.SerializeAsString();
  };
  pb::EncodedJobState base;
  base.set_log_index(4);
  base.set_log_hash(77 + seed);
  base.mutable_term()->set_term(1);
  base.mutable_term()->set_cluster_id(has_checksums ? 3 : 0);
  base.set_phase(pb::PHASE_RUNNING);
  base.set_min_clock(1);
  base.set_committed_unit_count(1);
  base.set_first_remembered_attempt_id(1);
  pb::HistoryPage page;
  const auto attempt_id = static_cast<int64_t>(5 + seed);
  if (has_checksums) {
    page.add_runs(0);
    page.add_runs(attempt_id);
  } else {
    page.add_partition_deltas(0);
    page.add_clock_deltas(0);
    page.add_attempt_id_deltas(attempt_id);
  }
  std::vector<etcd::KeyValue> entries = {{keys.get_base_key(), serialize_value(base)},
                                         {keys.get_history_key(1), serialize_value(page)}};
  pb::LogTail tail;
  tail.set_format_version(has_checksums ? kStoreFormatVersion : 3);
  tail.set_base_index(4);
  tail.set_log_hash(base.log_hash());
  tail.set_write_count(kWriteCount);
  for (const protocol::LogIndex index : {5, 6}) {
    pb::LogBatch batch;
    batch.set_index(index);
    batch.set_previous_hash(tail.log_hash());
    batch.add_records()->mutable_unit_committed()->set_attempt_id(index + 1);
    entries.push_back({keys.get_batch_key(index), batch.SerializeAsString()});
    tail.set_log_index(index);
    tail.set_log_hash(base::hash_bytes(entries.back().value));
  }
  entries.push_back({keys.get_tail_key(), serialize_value(tail)});
  return entries;
}

TEST(VerifyStoredLogTest, AcceptsEmptyCurrentAndReleasedLogs) {
  const StoreKeys keys("spotps/");
  EXPECT_TRUE(verify_stored_log(keys, {}).ok());
  for (const bool has_checksums : {true, false}) {
    const Result<uint64_t> write_count = verify_stored_log(keys, make_entries(keys, has_checksums));
    ASSERT_TRUE(write_count.ok()) << write_count.status().message();
    EXPECT_EQ(*write_count, kWriteCount);
  }
}

TEST(VerifyStoredLogTest, RefusesALaterFormatWithoutCallingItDamaged) {
  const StoreKeys keys("spotps/");
  std::vector<etcd::KeyValue> entries = make_entries(keys, /*has_checksums=*/true);
  pb::LogTail tail = *decode_tail(keys, entries.back().value);
  EXPECT_GT(tail.format_version(), 4U);  // The last one that 0.4.0 and 0.5.0 accept.
  tail.set_format_version(kStoreFormatVersion + 1);
  entries.back().value = etcd::serialize_with_checksum(tail);
  EXPECT_EQ(verify_stored_log(keys, entries).status().code(), ErrorCode::kFailedPrecondition);
}

TEST(VerifyStoredLogTest, DetectsEveryMissingKey) {
  const StoreKeys keys("spotps/");
  const std::vector<etcd::KeyValue> entries = make_entries(keys, /*has_checksums=*/true);
  for (int index = 0; index < std::ssize(entries); ++index) {
    std::vector<etcd::KeyValue> remaining_entries = entries;
    remaining_entries.erase(remaining_entries.begin() + index);
    EXPECT_FALSE(verify_stored_log(keys, remaining_entries).ok()) << entries[index].key;
  }
}

// About 1.5% of the checksums are valid protobuf, so some seeds have one.
TEST(VerifyStoredLogTest, DetectsEveryFlippedBit) {
  const StoreKeys keys("spotps/");
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::vector<etcd::KeyValue> entries = make_entries(keys, /*has_checksums=*/true, seed);
    ASSERT_TRUE(verify_stored_log(keys, entries).ok());
    for (auto& [key, value] : entries) {
      for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
        const char original_byte = value[bit / 8];
        value[bit / 8] = static_cast<char>(original_byte ^ (1 << bit % 8));
        ASSERT_FALSE(verify_stored_log(keys, entries).ok())
            << "seed " << seed << ", " << key << ", bit " << bit;
        value[bit / 8] = original_byte;
      }
    }
  }
}

TEST(VerifyStoredLogTest, AcceptsReleasedValuesBelowAnUpgradedTail) {
  const StoreKeys keys("spotps/");
  std::vector<etcd::KeyValue> entries = make_entries(keys, /*has_checksums=*/false);
  pb::LogTail tail;
  ASSERT_TRUE(tail.ParseFromString(entries.back().value));
  tail.set_format_version(kStoreFormatVersion);
  entries.back().value = tail.SerializeAsString();
  EXPECT_FALSE(verify_stored_log(keys, entries).ok());
  entries.back().value = etcd::serialize_with_checksum(tail);
  EXPECT_TRUE(verify_stored_log(keys, entries).ok());
}

}  // namespace
}  // namespace spotps::coordinator
