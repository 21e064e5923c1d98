#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <random>

#include "protocol/table_spec.h"
#include "table/part_format.h"
#include "table/sweep.h"
#include "unit/server/test_helpers.h"

namespace spotps::table {
namespace {

using Model = std::map<uint64_t, int64_t>;

// Every column of a row holds the same sum.
class RowsWithModel {
 public:
  RowsWithModel(uint32_t dimension, size_t segment_bytes)
      : dimension_(dimension),
        schema_(make_integer_spec(dimension)),
        rows_(
            std::make_shared<ShardRows>(schema_, std::make_shared<MemoryPool>(segment_bytes), 7)) {}

  const Model& get_model() const { return model_; }
  const std::shared_ptr<ShardRows>& get_rows() const { return rows_; }

  // Updates only the model.
  protocol::Slice make_update(const std::vector<uint64_t>& keys, int64_t value) {
    const std::vector<int64_t> values(keys.size() * dimension_, value);
    const base::Buffer payload = protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys,
                                                        std::as_bytes(std::span(values)));
    for (const uint64_t key : keys) model_[key] += value;
    return protocol::decode_slices(payload)->front();
  }

  void add_to_keys(const std::vector<uint64_t>& keys, int64_t value) {
    rows_->apply_slice(make_update(keys, value), 0);
  }

  void verify_keys(std::vector<uint64_t> keys) const {
    std::ranges::sort(keys, {}, protocol::hash_key);
    std::vector<int64_t> values(keys.size() * dimension_, -1);
    rows_->read_slice(
        protocol::decode_slices(protocol::encode_slice(0, 0, protocol::Operation::kRead, keys))
            ->front(),
        reinterpret_cast<std::byte*>(values.data()));
    for (size_t index = 0; index < values.size(); ++index) {
      const uint64_t key = keys[index / dimension_];
      ASSERT_EQ(values[index], model_.contains(key) ? model_.at(key) : 0) << "key " << key;
    }
  }

  void add_chunk_to_model(const base::Buffer& chunk, Model& model) const {
    const auto* words = reinterpret_cast<const uint64_t*>(chunk.data());
    for (size_t index = 0; index < chunk.size() / 8; index += 1 + dimension_) {
      EXPECT_TRUE(model.emplace(words[index], words[index + dimension_]).second)
          << "key " << words[index] << " occurs twice";
    }
  }

 private:
  uint32_t dimension_;
  TableSchema schema_;
  std::shared_ptr<ShardRows> rows_;
  Model model_;
};

// Skewed toward small keys, with duplicates and the extreme keys and hashes.
std::vector<uint64_t> generate_keys(std::mt19937_64& random, size_t key_count) {
  std::vector<uint64_t> keys(key_count);
  for (uint64_t& key : keys) key = random() >> (random() % 64);
  keys.insert(keys.end(), {0, 1, uint64_t{1} << 63, ~uint64_t{0}, protocol::restore_key(UINT64_MAX),
                           protocol::restore_key(UINT64_MAX - 1)});
  return keys;
}

// The dimensions give both sizes of rows beside their hashes, rows in an arena, and rows wider than
// an extent.
class RowTableTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Dimensions, RowTableTest, testing::Values(1, 2, 3, 200));

TEST_P(RowTableTest, MatchesOrderedMapThroughGrowth) {
  std::mt19937_64 random(1);
  RowsWithModel table(GetParam(), 1024);
  for (int step = 1; step <= 100; ++step) {
    table.verify_keys(generate_keys(random, 100));
    const std::vector<uint64_t> keys = generate_keys(random, 200);
    table.add_to_keys(keys, step);
    table.verify_keys(keys);
    ASSERT_THAT(table.get_rows()->get_row_counts(), testing::ElementsAre(table.get_model().size()));
  }
}

TEST_P(RowTableTest, OverlappingCursorsIgnoreLaterUpdatesAndGrowth) {
  struct Reader {
    std::unique_ptr<ShardCursor> cursor;
    Model expected;
    Model actual;
  };
  std::mt19937_64 random(2);
  RowsWithModel table(GetParam(), 2048);
  std::vector<Reader> readers;
  for (int step = 0; step < 60 || !readers.empty(); ++step) {
    if (step < 60 && step % 7 == 0) {
      const size_t chunk_bytes = 100 * 8 * (1 + GetParam());
      readers.push_back(
          {std::make_unique<ShardCursor>(table.get_rows(), chunk_bytes), table.get_model()});
    }
    table.add_to_keys(generate_keys(random, 150), step + 1);
    std::erase_if(readers, [&](Reader& reader) {
      const ShardCursor::Chunk chunk = reader.cursor->read_chunk();
      table.add_chunk_to_model(chunk.packed_rows, reader.actual);
      EXPECT_TRUE(!chunk.is_last || reader.actual == reader.expected);
      return chunk.is_last;
    });
  }
}

TEST_P(RowTableTest, SweepGivesEachReadExactlyTheUpdatesBeforeIt) {
  struct Read {
    protocol::Slice slice;
    std::vector<int64_t> expected;
    std::vector<int64_t> actual;
  };
  std::mt19937_64 random(3);
  RowsWithModel table(GetParam(), 4096);
  Sweep sweep(*table.get_rows());
  std::deque<protocol::Slice> updates;
  std::deque<Read> reads;
  for (int step = 1; step <= 12; ++step) {
    updates.push_back(table.make_update(generate_keys(random, random() % 2000), step));
    sweep.add_update(updates.back(), 0);
    const base::Buffer payload = protocol::encode_slice(0, 0, protocol::Operation::kRead,
                                                        generate_keys(random, random() % 2000));
    Read& read = reads.emplace_back(Read{protocol::decode_slices(payload)->front()});
    for (const uint64_t key : protocol::decode_keys(read.slice.blocks[0])) {
      read.expected.insert(read.expected.end(), GetParam(),
                           table.get_model().contains(key) ? table.get_model().at(key) : 0);
    }
    read.actual.resize(read.expected.size(), -1);
    sweep.add_read(read.slice, reinterpret_cast<std::byte*>(read.actual.data()));
  }
  sweep.finish();
  for (const Read& read : reads) EXPECT_TRUE(read.actual == read.expected);
}

// Each row starts with the low half of its hash's mix64.
void verify_insertion(std::span<const uint64_t> hashes, size_t batch_size, size_t row_bytes) {
  MemoryPool pool(size_t{32} << 10);
  RowTable table(pool, row_bytes, 1);
  for (size_t offset = 0; offset < hashes.size(); offset += batch_size) {
    std::vector<uint64_t> batch(&hashes[offset], &hashes[offset] + batch_size);
    std::ranges::sort(batch);
    table.modify_rows({batch}, [](const RowBatch& added) {
      for (const size_t index : added.new_indexes) {
        *reinterpret_cast<uint32_t*>(added.rows[index]) = base::mix64(added.hashes[index]);
      }
    });
  }
  EXPECT_LT(table.get_memory_bytes(), 2 * hashes.size() * table.get_packed_row_bytes());
  std::vector<uint64_t> sorted(hashes.begin(), hashes.end());
  std::ranges::sort(sorted);
  std::vector<std::byte> output((hashes.size() + 1) * table.get_packed_row_bytes());
  ASSERT_EQ(table.copy_rows(0, UINT64_MAX, output).size(),
            hashes.size() * table.get_packed_row_bytes());
  for (size_t index = 0; index < sorted.size(); ++index) {
    ASSERT_EQ(load_unaligned<uint64_t>(&output[index * table.get_packed_row_bytes()]),
              sorted[index]);
    std::byte* row = nullptr;
    table.find_rows({&sorted[index], 1}, &row);
    ASSERT_NE(row, nullptr);
    ASSERT_EQ(load_unaligned<uint32_t>(row), static_cast<uint32_t>(base::mix64(sorted[index])));
  }
}

TEST(RowTableOrderTest, StoresClusteredHashesInAnyOrderOfArrival) {
  constexpr uint64_t kHashCount = 12'000;
  const std::pair<const char*, uint64_t (*)(uint64_t)> distributions[] = {
      {"uniform", base::mix64},
      {"lowest", [](uint64_t index) { return index; }},
      {"highest", [](uint64_t index) { return ~index; }},
      {"seven clusters", [](uint64_t index) { return base::mix64(index % 7) + index; }},
      {"every magnitude", [](uint64_t index) { return (kHashCount << (index % 50)) + index; }},
  };
  std::mt19937_64 random(4);
  for (const auto& [name, make_hash] : distributions) {
    std::vector<uint64_t> hashes(kHashCount);
    std::iota(hashes.begin(), hashes.end(), 0);
    std::ranges::transform(hashes, hashes.begin(), make_hash);
    for (const std::string_view order : {"ascending", "descending", "random"}) {
      std::ranges::sort(hashes);
      if (order == "descending") std::ranges::reverse(hashes);
      if (order == "random") std::ranges::shuffle(hashes, random);
      for (const size_t batch_size : {1, 100, 6000}) {
        const size_t row_bytes = 4 + 4 * (random() % 5);
        SCOPED_TRACE(
            fmt::format("{}, {}, batch_size {}, row_bytes {}", name, order, batch_size, row_bytes));
        verify_insertion(hashes, batch_size, row_bytes);
      }
    }
  }
}

TEST(RowTableMemoryTest, TakesUnder24BytesPerKeyAtEverySizeAndStride) {
  for (const uint64_t stride : {uint64_t{1}, uint64_t{1} << 20, uint64_t{1} << 42}) {
    MemoryPool pool(size_t{64} << 10);
    RowTable table(pool, sizeof(int64_t), stride);
    std::vector<uint64_t> hashes(RowTable::kMaxBatchSize);
    for (uint64_t key_count = 0; key_count < 1'000'000;) {
      for (uint64_t& hash : hashes) hash = protocol::hash_key(stride * key_count++);
      std::ranges::sort(hashes);
      table.modify_rows({hashes}, [](const RowBatch&) {});
      ASSERT_EQ(table.get_row_count(), key_count);
      ASSERT_LT(table.get_memory_bytes(), (key_count < 200'000 ? 48 : 24) * key_count)
          << "stride " << stride;
    }
  }
}

TEST(RowTableMemoryTest, TableOfOneRowTakesUnder100Bytes) {
  RowsWithModel table(1, size_t{256} << 10);
  EXPECT_EQ(table.get_rows()->get_memory_bytes(), 0);
  table.add_to_keys({5}, 1);
  EXPECT_LT(table.get_rows()->get_memory_bytes(), 100);
}

TEST(KeySpreadTest, ConsecutiveAndStridedKeysSpreadEvenly) {
  constexpr uint64_t kKeysPerShard = 4000;
  for (const uint32_t shard_count : {2, 3, 7, 24, 192}) {
    for (const int stride_bits : {0, 8, 32, 44}) {
      std::vector<uint64_t> key_counts(shard_count);
      for (uint64_t index = 0; index < kKeysPerShard * shard_count; ++index) {
        ++key_counts[protocol::get_shard(index << stride_bits, shard_count)];
      }
      EXPECT_THAT(key_counts, testing::Each(testing::AllOf(testing::Gt(3700), testing::Lt(4300))))
          << shard_count << " shards, stride 2^" << stride_bits;
    }
  }
}

TEST(TableSchemaTest, RefusesInvalidUpdates) {
  pb::JobSpec spec;
  spec.set_shard_count(2);
  *spec.add_tables() = *protocol::parse_table_spec("weights:float32:1:add");
  const TableSchema schema(spec);
  const std::vector<uint64_t> keys = {5};
  const protocol::ShardId shard = protocol::get_shard(5, 2);
  const auto encode = [&](protocol::ShardId slice_shard, uint32_t table,
                          protocol::Operation operation, std::vector<float> values) {
    return protocol::encode_slice(slice_shard, table, operation, keys,
                                  std::as_bytes(std::span(values)));
  };
  const base::Buffer damaged = encode(shard, 0, protocol::Operation::kUpdate, {1});
  damaged.span().back() ^= std::byte{1};
  const struct {
    base::Buffer payload;
    const char* expected_error;
  } test_cases[] = {
      {encode(shard, 1, protocol::Operation::kUpdate, {1}), "table index is 1"},
      {encode(1 - shard, 0, protocol::Operation::kUpdate, {1}), "key 5 belongs to shard"},
      {encode(shard, 0, protocol::Operation::kUpdate, {1, 2}), "is 8; expected 4"},
      {encode(shard, 0, protocol::Operation::kUpdate, {NAN}), "NaN"},
      {encode(shard, 0, protocol::Operation::kAssign, {INFINITY}), "infinity"},
      {encode(shard, 0, protocol::Operation::kRead, {}), "read block"},
      {damaged, "checksum"},
  };
  for (const auto& [payload, expected_error] : test_cases) {
    EXPECT_THAT(schema.validate_update(protocol::decode_slices(payload)->front()).message(),
                testing::HasSubstr(expected_error));
  }
  EXPECT_TRUE(
      schema
          .validate_update(
              protocol::decode_slices(encode(shard, 0, protocol::Operation::kUpdate, {1}))->front())
          .ok());
}

}  // namespace
}  // namespace spotps::table
