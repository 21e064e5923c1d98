// Every request goes to a mock on loopback.

#include <gmock/gmock.h>
#include <httplib.h>

#include <future>

#include "client/spot_notice/notice_poller.h"
#include "client/spot_notice/notice_source.h"

namespace spotps::client {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr const char* kTokenPath = "/latest/api/token";
constexpr const char* kActionPath = "/latest/meta-data/spot/instance-action";
constexpr const char* kPreemptedPath = "/computeMetadata/v1/instance/preempted";
constexpr const char* kNamePath = "/metadata/instance/compute/name";
constexpr const char* kEventsPath = "/metadata/scheduledevents";
constexpr const char* kAwsNotice = R"({"action": "terminate", "time": "2017-09-18T08:22:00Z"})";
constexpr auto kRequestTimeout = 1s;

enum class PollResult { kNone, kNotice, kError };

struct MockReply {
  int status_code = 200;
  std::string body;
  std::chrono::milliseconds delay{};
};

class SpotNoticeTest : public testing::Test {
 protected:
  SpotNoticeTest() {
    const auto handler = std::bind_front(&SpotNoticeTest::handle_request, this);
    server_.Get(".*", handler).Put(".*", handler);
    address_ = fmt::format("127.0.0.1:{}", server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }

  ~SpotNoticeTest() override {
    teardown_.set_value();
    server_.stop();
  }

  // The replies of a path are used in order, and the last one repeats.
  void set_replies(const std::string& path, std::deque<MockReply> replies) {
    const std::lock_guard lock(mutex_);
    replies_[path] = std::move(replies);
  }

  std::vector<httplib::Request> get_requests(const std::string& path) {
    const std::lock_guard lock(mutex_);
    return requests_[path];
  }

  void select_provider(std::string_view provider) {
    source_ = *NoticeSource::create(provider, kRequestTimeout);
  }

  PollResult poll_notice() {
    const Result<bool> has_notice = source_->poll_notice(MetadataClient("http://" + address_, {}));
    if (!has_notice.ok()) return PollResult::kError;
    return *has_notice ? PollResult::kNotice : PollResult::kNone;
  }

  std::string address_;

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    std::unique_lock lock(mutex_);
    requests_[request.path].push_back(request);
    std::deque<MockReply>& replies = replies_[request.path];
    const MockReply reply = replies.empty() ? MockReply{404} : replies.front();
    if (replies.size() > 1) replies.pop_front();
    lock.unlock();
    is_torn_down_.wait_for(reply.delay);
    response.status = reply.status_code;
    response.set_header("ETag", "tag7");
    response.set_content(reply.body, "text/plain");
  }

  std::mutex mutex_;
  std::map<std::string, std::deque<MockReply>> replies_;
  std::map<std::string, std::vector<httplib::Request>> requests_;
  std::unique_ptr<NoticeSource> source_;
  std::promise<void> teardown_;
  std::shared_future<void> is_torn_down_ = teardown_.get_future();
  httplib::Server server_;
  std::jthread thread_;
};

TEST_F(SpotNoticeTest, AwsRenewsAnExpiredTokenAndAcceptsAPastDeadline) {
  select_provider("aws");
  set_replies(kTokenPath, {{200, "first"}, {200, "second"}});
  set_replies(kActionPath, {{404}, {401}, {404}, {200, kAwsNotice}});
  set_replies("/latest/meta-data/events/recommendations/rebalance",
              {{200, R"({"noticeTime":""})"}});
  EXPECT_EQ(poll_notice(), PollResult::kNone);
  EXPECT_EQ(poll_notice(), PollResult::kNone);
  EXPECT_EQ(poll_notice(), PollResult::kNotice);
  const httplib::Request token_request = get_requests(kTokenPath).at(0);
  EXPECT_EQ(token_request.method, "PUT");
  EXPECT_EQ(token_request.get_header_value("X-aws-ec2-metadata-token-ttl-seconds"), "3600");
  EXPECT_EQ(get_requests(kActionPath).at(1).get_header_value("X-aws-ec2-metadata-token"), "first");
  EXPECT_EQ(get_requests(kActionPath).at(3).get_header_value("X-aws-ec2-metadata-token"), "second");
}

TEST_F(SpotNoticeTest, AwsGoesWithoutATokenWhenItsRequestHangs) {
  select_provider("aws");
  set_replies(kTokenPath, {{200, "late", 1h}});
  set_replies(kActionPath, {{404}, {200, kAwsNotice}});
  EXPECT_EQ(poll_notice(), PollResult::kNone);
  EXPECT_EQ(poll_notice(), PollResult::kNotice);
  EXPECT_EQ(get_requests(kTokenPath).size(), 1);
  EXPECT_FALSE(get_requests(kActionPath).at(1).has_header("X-aws-ec2-metadata-token"));
}

TEST_F(SpotNoticeTest, GarbledOrThrottledReplyIsNeverANotice) {
  const MockReply replies[] = {{429, kAwsNotice}, {503, "TRUE"},
                               {200, ""},         {200, R"({"action": "termi)"},
                               {200, "[1]"},      {200, R"({"action": 1, "Events": 2})"},
                               {302, "TRUE"},     {200, R"({"Events": [{"EventType": "Preempt")"}};
  set_replies(kNamePath, {{200, "vm-1"}});
  for (const auto& [provider, path] :
       {std::pair("aws", kActionPath), std::pair("gcp", kPreemptedPath),
        std::pair("azure", kEventsPath)}) {
    select_provider(provider);
    for (const MockReply& reply : replies) {
      set_replies(path, {reply});
      EXPECT_EQ(poll_notice(), PollResult::kError) << provider << ": " << reply.body;
    }
  }
}

TEST_F(SpotNoticeTest, GcpSeesAFlagThatIsAlreadySet) {
  select_provider("gcp");
  set_replies(kPreemptedPath, {{200, "TRUE"}});
  EXPECT_EQ(poll_notice(), PollResult::kNotice);
  const httplib::Request request = get_requests(kPreemptedPath).at(0);
  EXPECT_EQ(request.get_header_value("Metadata-Flavor"), "Google");
  EXPECT_FALSE(request.has_param("wait_for_change"));
}

TEST_F(SpotNoticeTest, GcpLongPollThatEndsInFalseIsNoNotice) {
  select_provider("gcp");
  set_replies(kPreemptedPath,
              {{200, "FALSE"}, {200, "FALSE", kRequestTimeout + 100ms}, {200, "TRUE"}});
  EXPECT_EQ(poll_notice(), PollResult::kNone);
  EXPECT_EQ(poll_notice(), PollResult::kNone);
  EXPECT_EQ(poll_notice(), PollResult::kNotice);
  const httplib::Request long_poll = get_requests(kPreemptedPath).at(1);
  EXPECT_EQ(long_poll.get_param_value("wait_for_change"), "true");
  EXPECT_EQ(long_poll.get_param_value("last_etag"), "tag7");
}

TEST_F(SpotNoticeTest, AzureDrainsOnlyForAnImminentEventOfThisMachine) {
  constexpr const char* kPast = "Mon, 19 Sep 2016 18:29:47 GMT";
  constexpr const char* kFuture = "Fri, 01 Jan 2100 00:00:00 GMT";
  const struct {
    const char* type;
    const char* machine;
    std::string not_before;
    PollResult expected_result;
  } test_cases[] = {{"Preempt", "vm-1", kFuture, PollResult::kNotice},
                    {"Preempt", "vm-1", "", PollResult::kNotice},
                    {"Preempt", "vm-10", kPast, PollResult::kNone},
                    {"Freeze", "vm-1", "", PollResult::kNone},
                    {"Reboot", "vm-1", kFuture, PollResult::kNone},
                    {"Redeploy", "vm-1", "", PollResult::kNotice},
                    {"Terminate", "vm-1", kPast, PollResult::kNotice}};
  select_provider("azure");
  set_replies(kNamePath, {{200, "vm-1"}});
  for (const auto& test_case : test_cases) {
    const std::string body = fmt::format(
        R"({{"Events": [{{"EventType": "{}", "Resources": ["vm-0", "{}"], "NotBefore": "{}",
                          "EventStatus": "{}"}}]}})",
        test_case.type, test_case.machine, test_case.not_before,
        test_case.not_before.empty() ? "Started" : "Scheduled");
    // A cancelled event disappears.
    set_replies(kEventsPath, {{200, body}, {200, R"({"Events": []})"}});
    EXPECT_EQ(poll_notice(), test_case.expected_result) << body;
    EXPECT_EQ(poll_notice(), PollResult::kNone);
  }
  const httplib::Request request = get_requests(kEventsPath).at(0);
  EXPECT_EQ(request.get_header_value("Metadata"), "true");
  EXPECT_EQ(request.get_param_value("api-version"), "2020-07-01");
}

TEST_F(SpotNoticeTest, AzureIgnoresARestartThatBeganBeforeTheWorker) {
  const auto make_reply = [](const char* type, int event_id) {
    return MockReply{200, fmt::format(R"({{"Events": [{{"EventType": "{}", "EventId": "{}",
        "Resources": ["vm-1"], "NotBefore": "", "EventStatus": "Started"}}]}})",
                                      type, event_id)};
  };
  set_replies(kNamePath, {{200, "vm-1"}});
  for (const char* type : {"Reboot", "Redeploy"}) {
    select_provider("azure");
    set_replies(kEventsPath, {make_reply(type, 1), make_reply(type, 1), make_reply(type, 2)});
    EXPECT_EQ(poll_notice(), PollResult::kNone) << type;
    EXPECT_EQ(poll_notice(), PollResult::kNone) << type;
    EXPECT_EQ(poll_notice(), PollResult::kNotice) << type;
  }
  select_provider("azure");
  set_replies(kEventsPath, {make_reply("Terminate", 1)});
  EXPECT_EQ(poll_notice(), PollResult::kNotice);
}

TEST_F(SpotNoticeTest, AzureWaitsForASlowFirstReply) {
  select_provider("azure");
  set_replies(kNamePath, {{200, "vm-1"}});
  set_replies(kEventsPath, {{200, R"({"Events": []})", kRequestTimeout + 100ms}});
  EXPECT_EQ(poll_notice(), PollResult::kNone);
  EXPECT_EQ(poll_notice(), PollResult::kError);
}

TEST_F(SpotNoticeTest, PollerRetriesErrorsAndIgnoresProxySettings) {
  setenv("http_proxy", ("http://" + address_).c_str(), 1);
  set_replies(kActionPath, {{404}, {503}, {429}, {200, kAwsNotice}});
  std::promise<void> notice;
  const auto poller = start_notice_poller({"aws", address_, 1ms}, [&] { notice.set_value(); });
  EXPECT_EQ(notice.get_future().wait_for(30s), std::future_status::ready);
  unsetenv("http_proxy");
  EXPECT_EQ(get_requests(kActionPath).size(), 4);
}

TEST_F(SpotNoticeTest, PollerStopsDuringAHungRequestWithoutANotice) {
  set_replies(kPreemptedPath, {{200, "TRUE", 1h}});
  const auto poller = start_notice_poller({"gcp", address_, 1ms, 1h}, [] { ADD_FAILURE(); });
  ASSERT_TRUE(poller.ok());
  while (get_requests(kPreemptedPath).empty()) std::this_thread::sleep_for(1ms);
}

TEST_F(SpotNoticeTest, PollerRefusesAnUnknownProviderOrAddress) {
  EXPECT_THAT(start_notice_poller({"ec2", address_}, {}).status().message(),
              HasSubstr("\"ec2\"; expected aws, gcp or azure"));
  EXPECT_THAT(start_notice_poller({"aws", "ftp://" + address_}, {}).status().message(),
              HasSubstr("expected http://host[:port]"));
}

}  // namespace
}  // namespace spotps::client
