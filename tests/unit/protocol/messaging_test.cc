#include "protocol/messaging.h"

#include <gtest/gtest.h>

namespace spotps::protocol {
namespace {

TEST(MessagingTest, AFailureReasonIsBoundedUtf8) {
  EXPECT_EQ(sanitize_failure_reason("caf\xc3\xa9"), "caf\xc3\xa9");
  EXPECT_EQ(sanitize_failure_reason("caf\xe9"), "caf?");
  const std::string prefix = "\xc3\xa9" + std::string(4093, 'x');
  EXPECT_EQ(sanitize_failure_reason(prefix + "\xc3\xa9"), prefix);
  EXPECT_EQ(sanitize_failure_reason(std::string(5000, '\x80')), std::string(4093, '?'));
}

}  // namespace
}  // namespace spotps::protocol
