#include <gtest/gtest.h>

#include "object_store/byte_source.h"
#include "object_store/name_order.h"

namespace spotps::object_store {
namespace {

TEST(NameOrderTest, ComparesComponentsAndNumbers) {
  const std::vector<std::string> names = {"",
                                          "0",
                                          "00",
                                          "a/b",
                                          "a-b/a",
                                          "a.b",
                                          "a2/z",
                                          "a07",
                                          "a7",
                                          "a07b",
                                          "a10/a",
                                          "a99999999999999999999",
                                          "a100000000000000000000",
                                          "ab",
                                          "é"};
  for (size_t left_index = 0; left_index < names.size(); ++left_index) {
    for (size_t right_index = 0; right_index < names.size(); ++right_index) {
      EXPECT_EQ(precedes_in_name_order(names[left_index], names[right_index]),
                left_index < right_index)
          << names[left_index] << " and " << names[right_index];
    }
  }
}

TEST(RedactLocationTest, RemovesOnlyCredentials) {
  for (const char* url :
       {"http://host:80/a?key=b@c", "http://user:secret@host:80/a", "http://token@host:80/a",
        "http://user:se@cret@host:80/a", "http://user:se/cr?et@host:80/a"}) {
    EXPECT_EQ(redact_location(url), "http://host:80/a") << url;
  }
  for (const char* location :
       {"http://[::1]/a@b", "http://host:80/a@b", "s3://bucket/a:b@c?", "/data/http://a@b?"}) {
    EXPECT_EQ(redact_location(location), location);
  }
}

}  // namespace
}  // namespace spotps::object_store
