#include "object_store/local_files.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/random.h"
#include "object_store/content_fingerprint.h"
#include "object_store/file_patterns.h"
#include "object_store/local_directory.h"

namespace spotps::object_store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class LocalFilesTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(directory_); }

  std::string create_file(const std::string& name, uint64_t byte_count) {
    const fs::path path = directory_ + name;
    fs::create_directories(path.parent_path());
    std::ofstream(path).close();
    fs::resize_file(path, byte_count);
    return path;
  }

  FileInfo create_fingerprinted_file(uint64_t byte_count) {
    std::vector<FileInfo> files = *list_local_files(create_file("input", byte_count));
    EXPECT_TRUE(add_fingerprints(files).ok());
    return files[0];
  }

  const std::string directory_ =
      fmt::format("{}local-files-{}/", testing::TempDir(), base::generate_system_random());
};

std::vector<std::string> list_names(const std::vector<FileInfo>& files, size_t prefix_size) {
  std::vector<std::string> names;
  names.reserve(files.size());
  for (const FileInfo& file : files) names.push_back(file.location.substr(prefix_size));
  return names;
}

ErrorCode read_first_byte(const FileInfo& file) {
  char byte = 0;
  return (*open_local_file(file))->read_at(0, {&byte, 1}).code();
}

void overwrite_byte(const FileInfo& file, int64_t offset) {
  std::fstream(file.location).seekp(offset).put('x');
}

void set_file_age(const FileInfo& file, std::chrono::seconds age) {
  fs::last_write_time(file.location, fs::file_time_type::clock::now() - age);
}

TEST_F(LocalFilesTest, PatternsSelectTheSameFilesLocallyAndInABucket) {
  const std::string bucket = "s3://bucket/";
  std::vector<FileInfo> objects;
  for (const char* name :
       {"_root/a", "day1.tsv", "day[1].tsv", "log1/a", "log[1]/a", "out/.a.crc", "out/_SUCCESS",
        "out/_temporary/0/a", "out/a", "out/a.metadata", "out/b/_c", "out/b/c"}) {
    create_file(name, 1);
    objects.push_back({bucket + name});
  }
  const std::pair<std::string, std::vector<std::string>> test_cases[] = {
      {"out", {"out/a", "out/b/c"}},
      {"out/*", {"out/a", "out/b/c"}},
      {"o*/*/*", {"out/b/c"}},
      {"out/_t*", {"out/_temporary/0/a"}},
      {"*/_temporary", {"out/_temporary/0/a"}},
      {"out/*.metadata", {"out/a.metadata"}},
      {"_root/*", {"_root/a"}},
      {"day[1].tsv", {"day[1].tsv"}},
      {"day[12].tsv", {"day1.tsv"}},
      {"log[1]/*", {"log[1]/a"}},
      {"log*/?", {"log1/a", "log[1]/a"}},
      {"absent*", {}},
  };
  for (const auto& [pattern, expected_names] : test_cases) {
    SCOPED_TRACE(pattern);
    EXPECT_EQ(list_names(*list_local_files(directory_ + pattern), directory_.size()),
              expected_names);
    EXPECT_EQ(list_names(select_objects(bucket + pattern, objects), bucket.size()), expected_names);
  }
  EXPECT_THAT(list_names(*list_local_files(directory_ + "{log1/a,out/*}"), directory_.size()),
              testing::ElementsAre("log1/a", "out/a", "out/b/c"));
}

TEST_F(LocalFilesTest, AFullyHashedFileIsIdentifiedByItsBytesAlone) {
  const FileInfo file = create_fingerprinted_file(20 << 20);
  for (const auto age : {1h, -1h}) {
    set_file_age(file, age);
    EXPECT_EQ(read_first_byte(file), ErrorCode::kOk);
  }
  overwrite_byte(file, 1234567);
  set_file_age(file, 2h);
  EXPECT_EQ(read_first_byte(file), ErrorCode::kFailedPrecondition);
}

TEST_F(LocalFilesTest, EverySegmentOfACopyIsVerified) {
  constexpr uint64_t kByteCount = 96 << 20;
  constexpr uint64_t kSegmentBytes = 97 << 18;
  for (const uint64_t offset : {uint64_t{0}, kSegmentBytes - 1, kSegmentBytes, kByteCount - 1}) {
    SCOPED_TRACE(offset);
    const FileInfo file = create_fingerprinted_file(kByteCount);
    set_file_age(file, 1h);
    EXPECT_TRUE(check_local_range(file, {0, kByteCount}).ok());
    overwrite_byte(file, offset);
    set_file_age(file, 2h);
    const auto source = *open_local_file(file);
    char byte = 0;
    EXPECT_EQ(source->read_at(offset, {&byte, 1}).code(), ErrorCode::kFailedPrecondition);
    EXPECT_TRUE(source->read_at((offset + kByteCount / 2) % kByteCount, {&byte, 1}).ok());
    EXPECT_EQ(check_local_range(file, {0, kByteCount}).code(), ErrorCode::kFailedPrecondition);
  }
}

TEST_F(LocalFilesTest, AReplacedStaleCopyIsNotRead) {
  constexpr uint64_t kStaleOffset = 39 << 20;  // In the second segment.
  const FileInfo file = create_fingerprinted_file(40 << 20);
  overwrite_byte(file, kStaleOffset);
  set_file_age(file, 1h);
  const auto source = *open_local_file(file);
  char byte = 0;
  ASSERT_TRUE(source->read_at(0, {&byte, 1}).ok());
  fs::rename(create_file("correct", file.byte_count), file.location);
  ASSERT_TRUE(source->read_at(kStaleOffset, {&byte, 1}).ok());
  EXPECT_EQ(byte, 0);
}

TEST_F(LocalFilesTest, AStaleCopyIsNotReadAfterTheOriginalReturnsToItsPath) {
  const FileInfo file = create_fingerprinted_file(100);
  const FileInfo stale_copy = {create_file("stale", file.byte_count)};
  overwrite_byte(stale_copy, 0);
  set_file_age(stale_copy, 1h);
  FileInfo link = file;
  link.location = directory_ + "link";
  fs::create_symlink(stale_copy.location, link.location);
  const auto source = *open_local_file(link);
  fs::remove(link.location);
  fs::create_symlink(file.location, link.location);
  char byte = 0;
  ASSERT_TRUE(source->read_at(0, {&byte, 1}).ok());
  EXPECT_EQ(byte, 0);
  fs::remove(link.location);
  fs::create_symlink(stale_copy.location, link.location);
  EXPECT_EQ(source->read_at(0, {&byte, 1}).code(), ErrorCode::kFailedPrecondition);
}

TEST_F(LocalFilesTest, ASampledFileNeedsItsModificationTime) {
  const std::string path = create_file("input", 1 << 30);
  const auto whole_seconds = std::chrono::floor<std::chrono::seconds>(fs::last_write_time(path));
  fs::last_write_time(path, whole_seconds - 500ms);
  std::vector<FileInfo> files = *list_local_files(path);
  // The fingerprint that release 0.3.0 has stored for this file.
  files[0].fingerprint.sample_time_ms = 1;
  for (uint64_t index = 0; index < 16; ++index) {
    files[0].fingerprint.hash += base::hash_bytes(std::string(4096, '\0'), index);
  }
  files[0].fingerprint.hash |= 1;
  const FileInfo& file = files[0];
  fs::last_write_time(path, whole_seconds - 1s);  // A copy that keeps only whole seconds.
  EXPECT_EQ(read_first_byte(file), ErrorCode::kOk);
  overwrite_byte(file, 1234567);  // Outside the samples.
  EXPECT_EQ(read_first_byte(file), ErrorCode::kFailedPrecondition);
  set_file_age(file, 24h);
  EXPECT_EQ(read_first_byte(file), ErrorCode::kFailedPrecondition);
  overwrite_byte(file, (1 << 30) - 1);
  fs::last_write_time(path, whole_seconds - 1s);
  EXPECT_EQ(read_first_byte(file), ErrorCode::kFailedPrecondition);
}

TEST_F(LocalFilesTest, WriterKeepsEveryByteAroundItsBufferSize) {
  const auto directory = make_local_directory(fs::path(create_file("part", 0)).parent_path());
  for (const size_t size : {6, (2 << 20) - 1, 2 << 20, (2 << 20) + 1, (4 << 20) + 5000}) {
    std::string contents(size, '\0');
    for (size_t offset = 0; offset < size; ++offset)
      contents[offset] = static_cast<char>(offset % 251);
    const auto writer = *directory->create_file("part");
    for (size_t offset = 0; offset < size; offset += 700'001) {
      ASSERT_TRUE(writer->append_bytes(contents.substr(offset, 700'001)).ok());
    }
    ASSERT_TRUE(writer->finish_file("header").ok());
    EXPECT_TRUE(*base::get_posix_file_system().read_file(directory->locate_file("part")) ==
                contents.replace(0, 6, "header"))
        << size;
  }
}

}  // namespace
}  // namespace spotps::object_store
