// Sends no requests.
#include <gtest/gtest.h>

#include "object_store/credentials/credential_cache.h"
#include "object_store/credentials/credential_chain.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;

class CredentialCacheTest : public testing::Test {
 protected:
  std::string get_key_at(std::chrono::seconds time) {
    return cache_.get_credentials(SystemTime(time))->access_key_id;
  }

  Result<AwsCredentials> next_result_ =
      AwsCredentials{.access_key_id = "first", .expiration_time = SystemTime(1h)};
  int load_count_ = 0;
  CredentialCache cache_{[this] {
    ++load_count_;
    return next_result_;
  }};
};

TEST_F(CredentialCacheTest, ReloadsBeforeExpiration) {
  EXPECT_EQ(get_key_at(0s), "first");
  next_result_ = AwsCredentials{.access_key_id = "second", .expiration_time = SystemTime(2h)};
  EXPECT_EQ(get_key_at(54min), "first");
  EXPECT_EQ(get_key_at(56min), "second");
  EXPECT_EQ(load_count_, 2);
}

TEST_F(CredentialCacheTest, KeepsCredentialsWhileTheirSourceFails) {
  EXPECT_EQ(get_key_at(0s), "first");
  next_result_ = Status(ErrorCode::kUnavailable, "timeout");
  EXPECT_EQ(get_key_at(56min), "first");
  EXPECT_EQ(get_key_at(56min + 1s), "first");
  EXPECT_EQ(load_count_, 2);
  next_result_ = AwsCredentials();
  EXPECT_EQ(get_key_at(59min), "first");
  EXPECT_EQ(load_count_, 3);
}

TEST_F(CredentialCacheTest, ReplacesRejectedCredentialsOnce) {
  const AwsCredentials rejected_credentials = *cache_.get_credentials({});
  next_result_ = AwsCredentials{.access_key_id = "second"};
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(cache_.replace_credentials(rejected_credentials, {})->access_key_id, "second");
  }
  EXPECT_EQ(load_count_, 2);
}

TEST(ContainerUrlTest, AllowsPlainHttpOnlyOnThisMachine) {
  for (const char* url :
       {"http://127.0.0.2:80/a", "http://[::1]/", "http://localhost", "https://agent.invalid/"}) {
    EXPECT_TRUE(is_allowed_container_url(url)) << url;
  }
  for (const char* url : {"http://agent.invalid/", "http://127.0.0.1.invalid/",
                          "http://127.0.0.1:80@agent.invalid/", "127.0.0.1"}) {
    EXPECT_FALSE(is_allowed_container_url(url)) << url;
  }
}

}  // namespace
}  // namespace spotps::object_store
