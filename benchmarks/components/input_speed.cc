// Measures how fast one thread reads an input, in ranges of the size of a unit.

#include <algorithm>
#include <chrono>
#include <numeric>

#include "cli/input_options.h"
#include "data/example_reader.h"

namespace spotps {
namespace {

constexpr int kPassCount = 5;

struct PassResult {
  double nanoseconds_per_row = 0;
  uint64_t row_count = 0;
  uint64_t key_sum = 0;  // Equal for every format of the same rows.
};

Result<PassResult> run_pass(const pb::Manifest& manifest, uint64_t rows_per_range) {
  const uint64_t range_size =
      std::max<uint64_t>(manifest.position_count() / manifest.estimated_row_count(), 1) *
      rows_per_range;
  const auto reader = data::make_example_reader(manifest);
  PassResult result;
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t begin = 0; begin < manifest.position_count(); begin += range_size) {
    RETURN_IF_ERROR(
        reader->read_range(begin, begin + range_size, [&](const data::ExampleBatch& batch) {
          result.row_count += batch.get_row_count();
          result.key_sum += std::reduce(batch.keys.begin(), batch.keys.end());
          return Status();
        }));
  }
  const std::chrono::duration<double, std::nano> elapsed =
      std::chrono::steady_clock::now() - start_time;
  result.nanoseconds_per_row = elapsed.count() / result.row_count;
  return result;
}

Status run_benchmark(const data::InputOptions& options, uint64_t rows_per_range) {
  ASSIGN_OR_RETURN(const pb::Manifest manifest, data::make_manifest(options, {}));
  std::vector<double> times;
  PassResult result;
  for (int pass = 0; pass < kPassCount; ++pass) {
    ASSIGN_OR_RETURN(result, run_pass(manifest, rows_per_range));
    times.push_back(result.nanoseconds_per_row);
  }
  std::ranges::sort(times);
  fmt::print("{} rows, key sum {:016x}, min {:.1f}, max {:.1f}, median {:.1f} ns/row\n",
             result.row_count, result.key_sum, times.front(), times.back(), times[kPassCount / 2]);
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  CLI::App app("Measures single-threaded input speed.");
  spotps::data::InputOptions options;
  options.label_type = spotps::pb::LABEL_REAL;
  uint64_t rows_per_range = 4096;
  spotps::cli::add_input_options(app, options)->required();
  app.add_option("--rows-per-range", rows_per_range)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const spotps::Status status = spotps::run_benchmark(options, rows_per_range);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
