// Usage: dump_examples SCRATCH_DIRECTORY LOCATION...
//
// Reads any --data locations for examples.py. It numbers the keys of all locations, and prints a
// line with the counts of keys and fields, and one with the row count and label sum of each
// location. Then, for each index of a location on standard input, it writes that location's rows:
// a label (float32) and a key's number for each field (int32). An empty field counts as a key.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <iostream>
#include <vector>

#include "data/manifest.h"
#include "data/parallel_scan.h"

namespace spotps {
namespace {

constexpr int64_t kEmptyFieldKey = -1;

// For each field, the number of each key.
using KeyNumbers = std::vector<absl::flat_hash_map<int64_t, int32_t>>;

struct Chunk {
  std::vector<float> labels;
  std::vector<int64_t> keys;  // [rows, fields].
  bool is_supported = true;
};

void append_batch(const data::ExampleBatch& batch, size_t field_count, Chunk& chunk) {
  chunk.is_supported &=
      batch.values.empty() && batch.weights.empty() && batch.fields.size() == batch.keys.size();
  for (size_t row = 0; row < batch.get_row_count() && chunk.is_supported; ++row) {
    chunk.labels.push_back(batch.labels[row]);
    const size_t row_offset = chunk.keys.size();
    chunk.keys.resize(row_offset + field_count, kEmptyFieldKey);
    for (uint32_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
      const uint32_t field = batch.fields[index];
      chunk.is_supported &= field < field_count && chunk.keys[row_offset + field] == kEmptyFieldKey;
      if (!chunk.is_supported) return;
      chunk.keys[row_offset + field] = static_cast<int64_t>(batch.keys[index]);
    }
  }
}

Status visit_chunks(const pb::Manifest& manifest, size_t field_count,
                    absl::FunctionRef<Status(const Chunk&)> visit) {
  const auto append = [&](const data::ExampleBatch& batch, Chunk& chunk) {
    append_batch(batch, field_count, chunk);
  };
  const auto consume = [&](Chunk& chunk) -> Status {
    if (chunk.is_supported) return visit(chunk);
    return make_error(ErrorCode::kInvalidArgument,
                      "an input has row weights, real values, several keys in a field, or more "
                      "than {} fields",
                      field_count);
  };
  return data::scan_rows<Chunk>(manifest, append, consume, base::get_cpu_count(),
                                {.includes_fields = true})
      .status();
}

// Returns the row count and the label sum, as text.
Result<std::string> collect_keys(const pb::Manifest& manifest, KeyNumbers& numbers) {
  uint64_t row_count = 0;
  double label_sum = 0;
  RETURN_IF_ERROR(visit_chunks(manifest, numbers.size(), [&](const Chunk& chunk) {
    row_count += chunk.labels.size();
    for (const float label : chunk.labels) label_sum += label;
    for (size_t field = 0; field < numbers.size(); ++field) {
      for (size_t index = field; index < chunk.keys.size(); index += numbers.size()) {
        numbers[field].try_emplace(chunk.keys[index]);
      }
    }
    return Status();
  }));
  return fmt::format("{} {}\n", row_count, label_sum);
}

// Numbers the keys in ascending order of field and key. Returns their count.
int32_t number_keys(KeyNumbers& numbers) {
  int32_t key_count = 0;
  for (auto& field_numbers : numbers) {
    std::vector<int64_t> keys;
    keys.reserve(field_numbers.size());
    for (const auto& [key, number] : field_numbers) keys.push_back(key);
    std::ranges::sort(keys);
    for (const int64_t key : keys) field_numbers[key] = key_count++;
  }
  return key_count;
}

Status write_rows(const Chunk& chunk, const KeyNumbers& numbers) {
  const size_t field_count = numbers.size();
  std::vector<int32_t> words(chunk.labels.size() * (field_count + 1));
  for (size_t row = 0; row < chunk.labels.size(); ++row) {
    words[row * (field_count + 1)] = std::bit_cast<int32_t>(chunk.labels[row]);
  }
  for (size_t field = 0; field < field_count; ++field) {
    for (size_t row = 0; row < chunk.labels.size(); ++row) {
      words[row * (field_count + 1) + 1 + field] =
          numbers[field].at(chunk.keys[row * field_count + field]);
    }
  }
  const bool is_written =
      std::fwrite(words.data(), sizeof(int32_t), words.size(), stdout) == words.size() &&
      std::fflush(stdout) == 0;
  return is_written ? Status() : Status(ErrorCode::kIoError, "cannot write to standard output");
}

Status dump_examples(const std::string& scratch_directory, std::span<char*> locations) {
  std::vector<pb::Manifest> manifests;
  for (const char* location : locations) {
    ASSIGN_OR_RETURN(manifests.emplace_back(),
                     data::make_manifest({.locations = {location}}, scratch_directory));
  }
  KeyNumbers numbers(manifests.front().field_count());
  std::string summaries;
  for (const pb::Manifest& manifest : manifests) {
    ASSIGN_OR_RETURN(const std::string summary, collect_keys(manifest, numbers));
    summaries += summary;
  }
  std::cout << number_keys(numbers) << ' ' << numbers.size() << '\n' << summaries << std::flush;
  for (size_t index = 0; std::cin >> index && index < manifests.size();) {
    RETURN_IF_ERROR(visit_chunks(manifests[index], numbers.size(),
                                 [&](const Chunk& chunk) { return write_rows(chunk, numbers); }));
  }
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  const spotps::Status status =
      argc >= 3 ? spotps::dump_examples(argv[1], {argv + 2, argv + argc})
                : spotps::Status(spotps::ErrorCode::kInvalidArgument,
                                 "usage: dump_examples SCRATCH_DIRECTORY LOCATION...");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
