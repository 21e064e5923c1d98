#include "unit/data/input_fixture.h"

#include <spdlog/spdlog.h>
#include <zlib.h>
#include <zstd.h>

#include <filesystem>
#include <fstream>

#include "data/features/text_key.h"
#include "data/parallel_scan.h"

namespace spotps::data {

void Contents::add_batch(const ExampleBatch& batch) {
  bad_row_count += batch.bad_row_count;
  for (size_t index = 0; index < batch.get_row_count(); ++index) {
    const uint32_t begin = batch.row_offsets[index];
    const uint32_t end = batch.row_offsets[index + 1];
    Row& row = rows.emplace_back();
    row.label = batch.labels[index];
    row.weight = batch.get_weight(index);
    row.keys.assign(batch.keys.begin() + begin, batch.keys.begin() + end);
    if (batch.values.empty()) continue;
    row.values.assign(batch.values.begin() + begin, batch.values.begin() + end);
    if (std::ranges::count(row.values, 1) == end - begin) row.values.clear();
  }
}

std::ostream& operator<<(std::ostream& stream, const Row& row) {
  return stream << row.label << ' ' << testing::PrintToString(row.keys) << ' '
                << testing::PrintToString(row.values) << " weight " << row.weight;
}

Result<Contents> read_contents(const pb::Manifest& manifest, uint64_t range_size) {
  Contents contents;
  const auto reader = make_example_reader(manifest);
  for (uint64_t begin = 0; begin < manifest.position_count(); begin += range_size) {
    RETURN_IF_ERROR(reader->read_range(begin, begin + range_size, [&](const ExampleBatch& batch) {
      contents.add_batch(batch);
      return Status();
    }));
  }
  return contents;
}

uint64_t get_csv_key(std::string_view column, std::string_view cell) {
  return make_text_key(base::hash_bytes(column), cell);
}

std::string make_criteo_row(const std::string& label, const std::string& integer,
                            const std::string& token, char separator) {
  return label + separator + integer + std::string(13, separator) + token +
         std::string(25, separator) + '\n';
}

std::string compress_with_gzip(const std::string& text) {
  z_stream stream{};
  deflateInit2(&stream, 1, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY);
  std::string output(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = output.size();
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

std::string compress_with_zstd(const std::string& text) {
  std::string output(ZSTD_compressBound(text.size()), '\0');
  output.resize(ZSTD_compress(output.data(), output.size(), text.data(), text.size(), 1));
  return output;
}

void InputTest::SetUp() {
  spdlog::set_level(spdlog::level::warn);
  directory_ = testing::TempDir() + "spotps-input-XXXXXX";
  ASSERT_NE(mkdtemp(directory_.data()), nullptr);
}

void InputTest::TearDown() { std::filesystem::remove_all(directory_); }

std::string InputTest::write_file(const std::string& name, const std::string& bytes) const {
  std::string path = get_path(name);
  std::filesystem::create_directories(std::filesystem::path(path).parent_path());
  std::filesystem::remove(path);
  std::ofstream(path, std::ios::binary) << bytes;
  // Rewrites within one timer tick would otherwise share a time, and so a cached conversion.
  std::filesystem::last_write_time(path, std::filesystem::file_time_type::clock::now());
  return path;
}

Result<pb::Manifest> InputTest::make_test_manifest(std::vector<std::string> locations) const {
  InputOptions options = options_;
  options.locations = std::move(locations);
  return make_manifest(options, get_path("scratch"));
}

pb::Manifest InputTest::get_manifest(std::vector<std::string> locations) const {
  const Result<pb::Manifest> manifest = make_test_manifest(std::move(locations));
  EXPECT_EQ(manifest.status().message(), "");
  return manifest.ok() ? *manifest : pb::Manifest();
}

Contents InputTest::read_location(const std::string& location) const {
  const Result<Contents> contents = read_contents(get_manifest({location}));
  EXPECT_EQ(contents.status().message(), "");
  return contents.ok() ? *contents : Contents();
}

std::vector<Row> InputTest::read_text(const std::string& text) const {
  return read_location(write_file("input", text)).rows;
}

std::string InputTest::get_location_error(const std::string& location) const {
  const Result<pb::Manifest> manifest = make_test_manifest({location});
  if (!manifest.ok()) return manifest.status().message();
  return scan_rows<int>(
             *manifest, [](const ExampleBatch&, int&) {}, [](int&) { return Status(); }, 4)
      .status()
      .message();
}

std::string InputTest::get_text_error(const std::string& text) const {
  return get_location_error(write_file("input", text));
}

}  // namespace spotps::data
