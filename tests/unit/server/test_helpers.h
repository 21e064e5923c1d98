#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "protocol/job.pb.h"
#include "protocol/row_layout.h"
#include "protocol/table_spec.h"

namespace spotps {

// A job with one table of `dimension` int64 sums.
inline pb::JobSpec make_integer_spec(uint32_t dimension, uint32_t shard_count = 1) {
  pb::JobSpec spec;
  spec.set_job_id(2748);
  spec.set_shard_count(shard_count);
  *spec.add_tables() = *protocol::parse_table_spec(fmt::format("sums:int64:{}:add", dimension));
  return spec;
}

inline void flip_bit(const std::string& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  ASSERT_TRUE(file.good()) << path << " has no byte " << offset;
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 0x10));
}

// Overwrites the format version of a server file's first record.
inline void write_format_version(const std::string& path, int version) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  ASSERT_TRUE(file.seekp(4).put(static_cast<char>(version)).good()) << path;
}

class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest() { SPOTPS_CHECK(::mkdtemp(directory_.data()) != nullptr); }
  ~DirectoryTest() override { std::filesystem::remove_all(directory_); }

  std::string directory_ = testing::TempDir() + "spotps-server-XXXXXX";
};

}  // namespace spotps
