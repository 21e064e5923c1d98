#include "etcd/supervisor/key_transfer.h"

#include <gtest/gtest.h>

#include <map>

namespace spotps::etcd {
namespace {

// Serves ranges as etcd does. A read costs one visit for each key of its range, whatever its limit.
struct RangeChannel final : GrpcChannel {
  Status call(const std::string&, const google::protobuf::MessageLite& message,
              google::protobuf::MessageLite& reply, base::Duration) override {
    const auto& request = static_cast<const etcd_pb::RangeRequest&>(message);
    auto& response = static_cast<etcd_pb::RangeResponse&>(reply);
    if (++read_count % reads_per_compaction == 0) ++revision;
    if (request.revision() != 0 && request.revision() < revision) {
      return {ErrorCode::kFailedPrecondition,
              "etcdserver: mvcc: required revision has been compacted"};
    }
    response.mutable_header()->set_revision(revision);
    const bool has_end = request.range_end() != std::string(1, '\0');
    for (auto value = values.lower_bound(request.key());
         value != values.end() && (!has_end || value->first < request.range_end()); ++value) {
      ++visit_count;
      response.set_has_more(response.entries_size() == request.limit());
      if (response.has_more()) continue;
      etcd_pb::StoredValue& entry = *response.add_entries();
      entry.set_key(value->first);
      entry.set_value(value->second);
    }
    return {};
  }

  std::map<std::string, std::string> values;
  int reads_per_compaction = INT_MAX;
  int read_count = 0;
  int64_t revision = 1;
  size_t visit_count = 0;
};

class ExportEntriesTest : public testing::Test {
 protected:
  void add_keys(const std::string& prefix, int first_number, int count) {
    for (int number = first_number; number < first_number + count; ++number)
      channel_->values[fmt::format("{}{:020}", prefix, number)] = std::to_string(number);
  }

  // Returns ExportedEntries::has_one_revision.
  bool expect_complete_export() {
    const Result<ExportedEntries> exported = export_entries(client_);
    EXPECT_TRUE(exported.ok()) << exported.status().message();
    if (!exported.ok()) return false;
    EXPECT_TRUE(std::ranges::equal(
        exported->entries, channel_->values, [](const KeyValue& entry, const auto& expected) {
          return entry.key == expected.first && entry.value == expected.second;
        }));
    return exported->has_one_revision;
  }

  RangeChannel* channel_ = new RangeChannel;
  EtcdClient client_{std::unique_ptr<GrpcChannel>(channel_), base::Duration::zero()};
};

TEST_F(ExportEntriesTest, VisitsEachKeyOfALongLogAFewTimes) {
  add_keys("spotps/history/", 1, 300);
  add_keys("spotps/log/", 987'654, 100'000);
  channel_->values["spotps/base"] = channel_->values["spotps/tail"] = "value";
  EXPECT_TRUE(expect_complete_export());
  // Unbounded ranges take 390 visits for each key.
  EXPECT_LT(channel_->visit_count, 30 * channel_->values.size());
}

TEST_F(ExportEntriesTest, ReadsKeysWithTheHighestByte) {
  for (const char* prefix : {"a", "a\xff", "a\xff\xff", "b", "\xff", "\xff\xff"})
    add_keys(prefix, 0, 400);
  EXPECT_TRUE(expect_complete_export());
}

TEST_F(ExportEntriesTest, EndsAlthoughEveryRevisionIsCompactedFirst) {
  add_keys("spotps/log/", 1, 5000);
  channel_->reads_per_compaction = 3;
  EXPECT_FALSE(expect_complete_export());
}

}  // namespace
}  // namespace spotps::etcd
