// Measures each stage of a server by itself, on one core: validation, insertion, update, read,
// scan, load, and checkpoint and WAL files. Keys are synthetic.

#include <absl/container/flat_hash_set.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>
#include <random>

#include "protocol/table_spec.h"
#include "server/storage/checkpoint_directory.h"
#include "server/storage/wal_directory.h"
#include "table/sweep.h"

namespace spotps {
namespace {

struct Arguments {
  std::string table = "weights:float32:1:damped-adagrad:wire=bfloat16";
  uint64_t key_count = 30'000'000;
  size_t slice_key_count = 1024;
  size_t sweep_slice_count = 1;
  std::string wal_directory;
};

using Chunk = table::ShardCursor::Chunk;

constexpr size_t kMeasuredKeyCount = 8'000'000;

// Accumulates the time of calls, and keeps the longest.
class StageTimer {
 public:
  template <typename Function>
  void time_call(Function function) {
    const auto start_time = std::chrono::steady_clock::now();
    function();
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    total_seconds_ += elapsed.count();
    max_seconds_ = std::max(max_seconds_, elapsed.count());
  }

  double get_total_seconds() const { return total_seconds_; }

  void print_rate(std::string_view stage, uint64_t key_count) const {
    fmt::print("{:<32}{:7.1f}M keys/s {:6.2f} ns/key   longest call {:.2f} ms\n", stage,
               key_count / total_seconds_ / 1e6, total_seconds_ * 1e9 / key_count,
               max_seconds_ * 1e3);
  }

 private:
  double total_seconds_ = 0;
  double max_seconds_ = 0;
};

class RowBenchmark {
 public:
  RowBenchmark(const Arguments& arguments, const pb::JobSpec& spec)
      : arguments_(arguments),
        schema_(spec),
        layout_(schema_.get_kernel(0).get_layout()),
        values_(arguments.slice_key_count * layout_.push_bytes, std::byte{0x3c}) {}

  void measure_insertion() {
    StageTimer timer;
    StageTimer touch_timer;
    uint64_t next_key = 0;
    while (next_key < arguments_.key_count) {
      table::Sweep sweep(*rows_);
      std::vector<protocol::Slice> slices(arguments_.sweep_slice_count);
      for (protocol::Slice& slice : slices) {
        slice = make_slice(protocol::Operation::kUpdate,
                           generate_distinct_keys([&] { return next_key++; }));
        sweep.add_update(slice, 0);
      }
      timer.time_call([&] { sweep.finish(); });
      if (pool_->count_missing_slabs() > 0) touch_timer.time_call([&] { pool_->add_slab(); });
    }
    timer.print_rate("insert, with growth", next_key);
    touch_timer.print_rate("first touch (in background)", next_key);
    fmt::print("{:.1f} bytes/key\n", static_cast<double>(rows_->get_memory_bytes()) / next_key);
  }

  template <typename GenerateKey>
  void measure_access(std::string_view distribution, GenerateKey generate_key) {
    std::vector<std::byte> output(arguments_.slice_key_count * layout_.pull_bytes);
    std::vector<protocol::Slice> slices(arguments_.sweep_slice_count);
    StageTimer validate_timer;
    StageTimer update_timer;
    StageTimer read_timer;
    size_t key_count = 0;
    size_t read_key_count = 0;
    while (key_count < kMeasuredKeyCount) {
      table::Sweep sweep(*rows_);
      for (protocol::Slice& update : slices) {
        update = make_slice(protocol::Operation::kUpdate, generate_distinct_keys(generate_key));
        validate_timer.time_call([&] { SPOTPS_CHECK(schema_.validate_update(update).ok()); });
        sweep.add_update(update, 0.01F);
        key_count += update.blocks[0].key_count;
      }
      update_timer.time_call([&] { sweep.finish(); });
      for (protocol::Slice& pull : slices) {
        pull = make_slice(protocol::Operation::kRead, generate_distinct_keys(generate_key));
        sweep.add_read(pull, output.data());
        read_key_count += pull.blocks[0].key_count;
      }
      read_timer.time_call([&] { sweep.finish(); });
    }
    validate_timer.print_rate(fmt::format("validate, {}", distribution), key_count);
    update_timer.print_rate(fmt::format("update, {}", distribution), key_count);
    read_timer.print_rate(fmt::format("read, {}", distribution), read_key_count);
  }

  std::vector<Chunk> measure_scan() {
    StageTimer timer;
    table::ShardCursor scan(rows_, size_t{1} << 20);
    std::vector<Chunk> chunks;
    while (chunks.empty() || !chunks.back().is_last) {
      timer.time_call([&] { chunks.push_back(scan.read_chunk()); });
      // A server frees each chunk, so that the next one reuses its memory.
      chunks.back().packed_rows = base::Buffer::copy_from(chunks.back().packed_rows.span());
    }
    timer.print_rate("scan", rows_->count_rows());
    return chunks;
  }

  // Replaces the rows, and reuses their memory.
  void measure_load(std::string_view stage, std::span<const Chunk> chunks) {
    rows_ = std::make_shared<table::ShardRows>(schema_, pool_, 1);
    StageTimer timer;
    for (const Chunk& chunk : chunks) {
      timer.time_call(
          [&] { SPOTPS_CHECK(rows_->insert_packed_rows(0, chunk.packed_rows.span()).ok()); });
    }
    timer.print_rate(stage, rows_->count_rows());
  }

  Status measure_checkpoint(const std::string& path, std::span<const Chunk> chunks) const {
    server::CheckpointDirectory checkpoints(base::get_posix_file_system(), path, 1);
    RETURN_IF_ERROR(checkpoints.open_directory().status());
    server::RecordWriter writer;
    RETURN_IF_ERROR(checkpoints.start_checkpoint(0, {}, writer));
    StageTimer timer;
    for (const Chunk& chunk : chunks) {
      timer.time_call([&] { SPOTPS_CHECK(checkpoints.write_chunk(0, chunk, writer).ok()); });
    }
    timer.print_rate("checkpoint file", rows_->count_rows());
    return {};
  }

 private:
  template <typename GenerateKey>
  std::vector<uint64_t> generate_distinct_keys(GenerateKey generate_key) const {
    std::vector<uint64_t> keys(arguments_.slice_key_count);
    std::ranges::generate(keys, generate_key);
    absl::flat_hash_set<uint64_t> seen_keys(keys.size());
    std::erase_if(keys, [&](uint64_t key) { return !seen_keys.insert(key).second; });
    return keys;
  }

  protocol::Slice make_slice(protocol::Operation operation,
                             const std::vector<uint64_t>& keys) const {
    const bool is_read = protocol::is_read(operation);
    const uint32_t bit_count = is_read ? layout_.pull_bit_count : layout_.push_bit_count;
    size_t row_bytes = layout_.push_bytes;
    if (bit_count != 0) {
      operation =
          is_read ? protocol::Operation::kReadQuantized : protocol::Operation::kUpdateQuantized;
      if (layout_.has_dithered_wire)
        operation =
            is_read ? protocol::Operation::kReadDithered : protocol::Operation::kUpdateDithered;
      row_bytes = layout_.get_quantized_rows(operation, bit_count).get_row_bytes();
    }
    const auto values = std::span(values_).first(keys.size() * row_bytes);
    return protocol::decode_slices(protocol::encode_slice(0, 0, operation, keys, values, bit_count))
        ->front();
  }

  const Arguments& arguments_;
  const table::TableSchema schema_;
  const protocol::RowLayout layout_;
  const std::vector<std::byte> values_;
  const std::shared_ptr<table::MemoryPool> pool_ =
      std::make_shared<table::MemoryPool>(size_t{256} << 10);
  std::shared_ptr<table::ShardRows> rows_ = std::make_shared<table::ShardRows>(schema_, pool_, 1);
};

Status measure_wal(const std::string& path) {
  constexpr size_t kSegmentBytes = size_t{64} << 20;
  server::WalDirectory wal(base::get_posix_file_system(), path, 1);
  RETURN_IF_ERROR(wal.open_directory().status());
  server::WalStream stream;
  // The first size writes a new file, and the others overwrite it.
  for (const size_t group_kibibytes : {1024, 64, 256, 1024, 4096}) {
    const server::WalEntry entry{
        1, base::Buffer::copy_from(std::string((group_kibibytes << 10) - 64, 'x'))};
    const size_t group_count = (kSegmentBytes >> 10) / group_kibibytes;
    StageTimer timer;
    for (size_t index = 0; index < group_count; ++index) {
      timer.time_call([&] { SPOTPS_CHECK(wal.append_entries(stream, {&entry, 1}).ok()); });
    }
    fmt::print("WAL, {:4} KiB groups, {:8} file {:5.2f} GB/s {:6.2f} ms/group\n", group_kibibytes,
               stream.segment == 1 ? "new" : "recycled",
               kSegmentBytes / timer.get_total_seconds() / 1e9,
               timer.get_total_seconds() * 1e3 / group_count);
    RETURN_IF_ERROR(wal.close_segment(stream));
    RETURN_IF_ERROR(wal.recycle_segment(stream.segment));
  }
  return base::get_posix_file_system().remove_path(path);
}

Status run_benchmarks(const Arguments& arguments) {
  pb::JobSpec spec;
  spec.set_shard_count(1);
  ASSIGN_OR_RETURN(*spec.add_tables(), protocol::parse_table_spec(arguments.table));
  RowBenchmark benchmark(arguments, spec);
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> exponent(0, std::log(arguments.key_count));
  benchmark.measure_insertion();
  benchmark.measure_access("uniform", [&] { return random() % arguments.key_count; });
  benchmark.measure_access("Zipf 1.0",
                           [&] { return static_cast<uint64_t>(std::exp(exponent(random))); });
  std::vector<Chunk> chunks = benchmark.measure_scan();
  benchmark.measure_load("load, in order", chunks);
  if (!arguments.wal_directory.empty()) {
    const std::string path =
        fmt::format("{}/wal-benchmark-{}", arguments.wal_directory, std::random_device()());
    RETURN_IF_ERROR(benchmark.measure_checkpoint(path, chunks));
    RETURN_IF_ERROR(measure_wal(path));
  }
  std::ranges::shuffle(chunks, random);
  benchmark.measure_load("load, shuffled chunks", chunks);
  benchmark.measure_access("uniform, loaded", [&] { return random() % arguments.key_count; });
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  spotps::Arguments arguments;
  CLI::App app("Measures each stage of a server on one core.");
  app.option_defaults()->always_capture_default();
  app.add_option("--table", arguments.table, "NAME:TYPE:DIMENSION:OPTIMIZER[:OPTION=VALUE]...");
  app.add_option("--keys", arguments.key_count, "Rows in the table")->check(CLI::PositiveNumber);
  app.add_option("--slice-keys", arguments.slice_key_count, "Keys in a slice")
      ->check(CLI::PositiveNumber);
  app.add_option("--sweep-slices", arguments.sweep_slice_count, "Slices that share a sweep")
      ->check(CLI::PositiveNumber);
  app.add_option("--wal-directory", arguments.wal_directory,
                 "Measure checkpoint and WAL writes in this directory");
  CLI11_PARSE(app, argc, argv);
  const spotps::Status status = spotps::run_benchmarks(arguments);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", status.message());
  return status.ok() ? 0 : 1;
}
