// Measures spotps::Predictor on the rows of an unquoted CSV file, with one thread.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>
#include <numeric>

#include "base/file_system.h"
#include "spotps/predictor.h"

namespace spotps {
namespace {

std::vector<Predictor::Row> split_rows(const std::string& text) {
  const std::vector<absl::string_view> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  const std::vector<absl::string_view> names = absl::StrSplit(lines.at(0), ',');
  std::vector<Predictor::Row> rows;
  for (const absl::string_view line : std::span(lines).subspan(1)) {
    Predictor::Row& row = rows.emplace_back();
    row.reserve(names.size());
    for (const absl::string_view cell : absl::StrSplit(line, ',')) {
      const absl::string_view name = names.at(row.size());
      row.push_back({{name.data(), name.size()}, std::string_view(cell.data(), cell.size())});
    }
  }
  return rows;
}

Status run_benchmark(const std::string& model_location, const std::string& csv_path) {
  ASSIGN_OR_RETURN(const Predictor predictor, Predictor::open(model_location));
  ASSIGN_OR_RETURN(const std::string text, base::get_posix_file_system().read_file(csv_path));
  const std::vector<Predictor::Row> rows = split_rows(text);
  for (const size_t batch_size : {1, 100, 1, 100, 1, 100}) {
    std::vector<double> microseconds;
    for (size_t row = 0; row + batch_size <= rows.size(); row += batch_size) {
      const auto start_time = std::chrono::steady_clock::now();
      RETURN_IF_ERROR(predictor.predict(std::span(rows).subspan(row, batch_size)).status());
      microseconds.push_back((std::chrono::steady_clock::now() - start_time) /
                             std::chrono::duration<double, std::micro>(1));
    }
    if (microseconds.empty()) continue;
    std::ranges::sort(microseconds);
    const size_t call_count = microseconds.size();
    fmt::print("{} rows per call: {:.2f} us/row; p50 {:.0f} us, p99 {:.0f} us of {} calls\n",
               batch_size,
               std::reduce(microseconds.begin(), microseconds.end()) / (call_count * batch_size),
               microseconds[call_count / 2], microseconds[call_count * 99 / 100], call_count);
  }
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  const spotps::Status status = argc == 3 ? spotps::run_benchmark(argv[1], argv[2])
                                          : spotps::Status(spotps::ErrorCode::kInvalidArgument,
                                                           "usage: predictor_speed MODEL CSV_FILE");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
