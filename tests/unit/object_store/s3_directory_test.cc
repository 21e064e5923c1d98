// Sends no request.
#include "object_store/s3_directory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace spotps::object_store {
namespace {

TEST(S3DirectoryTest, RefusesAFileOfOverTenThousandParts) {
  constexpr size_t kMaxFileBytes = size_t{10'000} * (16 << 20);
  // The pages are inaccessible, so a writer that accepts them crashes before its first request.
  void* const pages =
      ::mmap(nullptr, kMaxFileBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(pages, MAP_FAILED);
  const auto directory = make_s3_directory("s3://bucket/out", {});
  const auto writer = directory->create_file("part");
  ASSERT_TRUE(writer.ok());
  ASSERT_TRUE((*writer)->append_bytes("a").ok());
  const Status status = (*writer)->append_bytes({static_cast<const char*>(pages), kMaxFileBytes});
  ::munmap(pages, kMaxFileBytes);
  EXPECT_EQ(status.code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(status.message(),
            "cannot write s3://bucket/out/part: it needs over 10000 parts of 16 MiB; use more "
            "--shards for a model, or divide --data among several commands");
}

}  // namespace
}  // namespace spotps::object_store
