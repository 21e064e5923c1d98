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

TEST(MessagingTest, RefusesAnotherProtocolVersionAndNamesThePeer) {
  pb::Message hello;
  hello.mutable_worker_hello()->set_name("spot-7");
  const auto decode_header = [](const std::string& header) {
    return decode_message({.header = header}, net::PeerRole::kWorker).status();
  };
  EXPECT_TRUE(decode_header(encode_message(hello)).ok());
  EXPECT_TRUE(decode_header(hello.SerializeAsString())
                  .message()
                  .ends_with("upgrade spotps on worker spot-7"));
  hello.set_protocol_version(kProtocolVersion + 1);
  EXPECT_TRUE(
      decode_header(hello.SerializeAsString()).message().ends_with("upgrade spotps on its peer"));
}

}  // namespace
}  // namespace spotps::protocol
