// Measures what a table of dense layers costs one replica on one core: a push, a pull and the step
// at the end of a window. Times are the thread's CPU time, as the median over the windows, and the
// cases alternate. "copy" moves the table's values once, which is the roofline of a push or pull.
//
// Usage: window_step [WEIGHT_COUNT [BLOCK_ROW_COUNT BLOCK_COLUMN_COUNT]]

#include <algorithm>
#include <ctime>
#include <deque>
#include <numeric>
#include <random>

#include "base/bfloat16.h"
#include "protocol/table_spec.h"
#include "table/shard_rows.h"

namespace spotps::table {
namespace {

using protocol::Operation;

constexpr int kWindowCount = 11;

struct Shape {
  size_t block_count;
  size_t row_count;
  size_t column_count;

  size_t get_block_size() const { return row_count * column_count; }
};

class Timings {
 public:
  void measure(absl::FunctionRef<void()> work) {
    const std::clock_t start = std::clock();
    work();
    milliseconds_.push_back(1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }

  double get_median() {
    std::ranges::sort(milliseconds_);
    return milliseconds_[milliseconds_.size() / 2];
  }

 private:
  std::vector<double> milliseconds_;
};

protocol::Slice make_slice(const Shape& shape, Operation operation,
                           std::span<const std::byte> values = {}) {
  std::vector<uint64_t> keys(shape.block_count);
  std::iota(keys.begin(), keys.end(), 0);
  return protocol::decode_slices(protocol::encode_slice(0, 0, operation, keys, values))->front();
}

pb::JobSpec make_spec(const Shape& shape, const std::string& optimizer, uint32_t rule_version) {
  pb::JobSpec spec;
  spec.set_rule_version(rule_version);
  spec.set_shard_count(1);
  spec.set_clock_count(kWindowCount);
  *spec.add_tables() = *protocol::parse_table_spec(
      fmt::format("w:float32:{}:{}:wire=bfloat16", shape.get_block_size(), optimizer));
  return spec;
}

class DenseTable {
 public:
  DenseTable(const Shape& shape, const std::string& optimizer, uint32_t rule_version)
      : name_(fmt::format("{}, rule version {}", optimizer, rule_version)),
        schema_(make_spec(shape, optimizer, rule_version)),
        rows_(schema_, std::make_shared<MemoryPool>(size_t{2} << 20), /*salt=*/1) {
    const size_t prefix_size = shape.get_block_size() + protocol::kRowMatrixValueCount;
    std::vector<float> prefixes(shape.block_count * prefix_size);
    for (size_t index = 0; index < shape.block_count; ++index) {
      std::ranges::copy(std::array<size_t, 4>{shape.row_count, shape.column_count, /*step_scale=*/1,
                                              /*decay_scale=*/1},
                        &prefixes[index * prefix_size + shape.get_block_size()]);
    }
    rows_.apply_slice(
        make_slice(shape, Operation::kAssignIfAbsent, std::as_bytes(std::span(prefixes))), 0);
  }

  void run_window(int window, const protocol::Slice& push, const protocol::Slice& pull,
                  std::byte* reply) {
    push_timings_.measure([&] { rows_.apply_slice(push, 0); });
    step_timings_.measure([&] { rows_.close_window(window, window + 1); });
    pull_timings_.measure([&] { rows_.read_slice(pull, reply); });
  }

  void print_timings() {
    fmt::print("{}: push {:.2f} ms, pull {:.2f} ms, step {:.2f} ms\n", name_,
               push_timings_.get_median(), pull_timings_.get_median(), step_timings_.get_median());
  }

 private:
  std::string name_;
  TableSchema schema_;
  ShardRows rows_;
  Timings push_timings_;
  Timings pull_timings_;
  Timings step_timings_;
};

void measure_tables(const Shape& shape) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  std::vector<uint16_t> gradients(shape.block_count * shape.get_block_size());
  std::ranges::generate(gradients, [&] { return base::encode_bfloat16(normal(random)); });
  const protocol::Slice push =
      make_slice(shape, Operation::kUpdate, std::as_bytes(std::span(gradients)));
  const protocol::Slice pull = make_slice(shape, Operation::kRead);
  const base::Buffer reply(gradients.size() * sizeof(uint16_t));
  const std::vector<float> source(gradients.size(), 1);
  std::vector<float> target(gradients.size());

  std::deque<DenseTable> tables;
  tables.emplace_back(shape, "muon", 1);
  tables.emplace_back(shape, "muon", protocol::kRuleVersion);
  tables.emplace_back(shape, "adam", protocol::kRuleVersion);
  Timings copy_timings;
  for (int window = 0; window < kWindowCount; ++window) {
    for (DenseTable& table : tables) table.run_window(window, push, pull, reply.data());
    copy_timings.measure([&] { std::ranges::copy(source, target.begin()); });
  }
  SPOTPS_CHECK(target == source);
  fmt::print("{} blocks of {} x {}: copy {:.2f} ms\n", shape.block_count, shape.row_count,
             shape.column_count, copy_timings.get_median());
  for (DenseTable& table : tables) table.print_timings();
}

}  // namespace
}  // namespace spotps::table

int main(int argc, char** argv) {
  const size_t weight_count = argc > 1 ? std::stoul(argv[1]) : 720'000;
  const size_t row_count = argc > 3 ? std::stoul(argv[2]) : 64;
  const size_t column_count = argc > 3 ? std::stoul(argv[3]) : 313;
  spotps::table::measure_tables(
      {std::max<size_t>(weight_count / (row_count * column_count), 1), row_count, column_count});
}
