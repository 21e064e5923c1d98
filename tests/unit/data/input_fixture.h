#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "data/example_reader.h"
#include "data/manifest.h"

namespace spotps::data {

struct Row {
  float label = 0;
  std::vector<uint64_t> keys;
  std::vector<float> values;  // Empty if all are 1.
  float weight = 1;

  bool operator==(const Row&) const = default;
};

struct Contents {
  std::vector<Row> rows;
  uint64_t bad_row_count = 0;

  void add_batch(const ExampleBatch& batch);
  bool operator==(const Contents&) const = default;
};

std::ostream& operator<<(std::ostream& stream, const Row& row);

// Reads consecutive ranges of range_size positions.
Result<Contents> read_contents(const pb::Manifest& manifest, uint64_t range_size = 1 << 30);

// Returns the key of a categorical cell in its canonical spelling.
uint64_t get_csv_key(std::string_view column, std::string_view cell);

// Returns a Criteo row whose first integer and first token are given and whose other cells are
// empty.
std::string make_criteo_row(const std::string& label, const std::string& integer,
                            const std::string& token, char separator = '\t');

std::string compress_with_gzip(const std::string& text);
std::string compress_with_zstd(const std::string& text);

// Provides a temporary directory, and options_ to read the files in it with.
class InputTest : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  std::string get_path(const std::string& name) const { return directory_ + "/" + name; }

  // Returns the file's path.
  std::string write_file(const std::string& name, const std::string& bytes) const;

  Result<pb::Manifest> make_test_manifest(std::vector<std::string> locations) const;

  // These fail the test on an error.
  pb::Manifest get_manifest(std::vector<std::string> locations) const;
  Contents read_location(const std::string& location) const;
  std::vector<Row> read_text(const std::string& text) const;

  // Return the message of the error from building the manifest or reading all rows.
  std::string get_location_error(const std::string& location) const;
  std::string get_text_error(const std::string& text) const;

  InputOptions options_;

 private:
  std::string directory_;
};

}  // namespace spotps::data
