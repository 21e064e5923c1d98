// Builds requests without sending them.
#include "object_store/s3_requests.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace spotps::object_store {
namespace {

TEST(S3RequestsTest, UsesPathStyleForABucketThatIsNotAHostLabel) {
  for (const char* name :
       {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_REGION", "AWS_DEFAULT_REGION"}) {
    ::unsetenv(name);
  }
  EXPECT_EQ(resolve_s3_url("s3://clicks-1/a b"),
            "https://clicks-1.s3.us-east-1.amazonaws.com/a%20b");
  for (const std::string& bucket :
       std::vector<std::string>{"a.b", "Clicks", "click_logs", std::string(64, 'a')}) {
    EXPECT_EQ(resolve_s3_url("s3://" + bucket + "/key"),
              "https://s3.us-east-1.amazonaws.com/" + bucket + "/key");
  }
}

}  // namespace
}  // namespace spotps::object_store
