#include <fcntl.h>
#include <gmock/gmock.h>
#include <httplib.h>
#include <sys/resource.h>

#include "dashboard/http_server.h"
#include "dashboard/metrics.h"
#include "dashboard/status_poller.h"

namespace spotps::dashboard {
namespace {

using testing::HasSubstr;

HttpRoutes make_routes() {
  return {{"/", [] { return HttpResponse{200, "text/plain", "page"}; }}};
}

TEST(HttpServerTest, AnswersOnlyReadsForALoopbackHost) {
  HttpServer server;
  httplib::Client client("127.0.0.1", *server.start({"127.0.0.1", 0}, "", make_routes()));
  EXPECT_EQ(client.Get("/")->body, "page");
  EXPECT_EQ(client.Get("/", {{"Host", "localhost"}})->status, 200);
  EXPECT_EQ(client.Get("/", {{"Host", "[::1]:8080"}})->status, 200);
  EXPECT_EQ(client.Get("/", {{"Host", "site.invalid:8080"}})->status, 403);
  EXPECT_EQ(client.Get("/other")->status, 404);
  EXPECT_EQ(client.Post("/")->status, 405);
}

TEST(HttpServerTest, RefusesAnUnprotectedOrOccupiedAddress) {
  EXPECT_EQ(HttpServer().start({"0.0.0.0", 0}, "", make_routes()).status().code(),
            ErrorCode::kPermissionDenied);
  HttpServer server;
  const uint16_t port = *server.start({"127.0.0.1", 0}, "", make_routes());
  EXPECT_THAT(HttpServer().start({"127.0.0.1", port}, "", make_routes()).status().message(),
              HasSubstr("already in use"));
}

TEST(HttpServerTest, RefusesAnOversizedRequest) {
  HttpServer server;
  httplib::Client client("127.0.0.1", *server.start({"127.0.0.1", 0}, "", make_routes()));
  httplib::Headers headers;
  while (headers.size() < 60) headers.emplace("Cookie", std::string(1000, 'a'));
  EXPECT_EQ(client.Get("/?query", headers)->body, "page");
  while (headers.size() < 70) headers.emplace("Cookie", std::string(1000, 'a'));
  EXPECT_EQ(client.Get("/", headers)->status, 431);
}

TEST(HttpServerTest, AnswersBesideClientsThatNeverFinishTheirRequests) {
  HttpServer server;
  const uint16_t port = *server.start({"127.0.0.1", 0}, "", make_routes());
  const sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  std::vector<int> descriptors(100);
  for (int& descriptor : descriptors) {
    descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
    ASSERT_EQ(::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address),
              0);
  }
  {
    const std::jthread sender([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        for (const int descriptor : descriptors) ::send(descriptor, "G", 1, MSG_NOSIGNAL);
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    httplib::Client client("127.0.0.1", port);
    client.set_read_timeout(30);
    const auto response = client.Get("/");
    EXPECT_TRUE(response && response->status == 200);
  }
  for (const int descriptor : descriptors) ::close(descriptor);
}

// As in a coordinator with 1,000 workers.
TEST(HttpServerTest, AnswersInAProcessWithOverAThousandDescriptors) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<int> descriptors;
  while (descriptors.size() < FD_SETSIZE) descriptors.push_back(::open("/dev/null", O_RDONLY));
  HttpServer server;
  httplib::Client client("127.0.0.1", *server.start({"127.0.0.1", 0}, "", make_routes()));
  const auto response = client.Get("/");
  EXPECT_TRUE(response && response->status == 200);
  for (const int descriptor : descriptors) ::close(descriptor);
}

TEST(MetricsTest, EscapesLabelsAndOmitsStaleValues) {
  pb::JobStatus status;
  status.set_committed_unit_count(12);
  status.add_workers()->set_state("slow");
  status.add_servers()->set_name("a\"b\nc");
  const std::string text = format_metrics(status);
  EXPECT_THAT(
      text,
      HasSubstr("# TYPE spotps_committed_units_total counter\nspotps_committed_units_total 12\n"));
  EXPECT_THAT(text, HasSubstr("spotps_workers{state=\"slow\"} 1\n"));
  EXPECT_THAT(text, HasSubstr(R"(spotps_server_rows{server="a\"b\nc"} 0)"));
  EXPECT_THAT(format_metrics(Status(ErrorCode::kUnavailable, "")),
              testing::EndsWith("\nspotps_coordinator_up 0\n"));
}

TEST(StatusHistoryTest, CoversALongJobInBoundedMemory) {
  StatusHistory history;
  pb::JobStatus status;
  status.set_job_id(1);
  status.set_phase(pb::PHASE_RUNNING);
  for (int second = 0; second < 100'000; ++second) history.add_sample(500 + second, status);
  const std::vector<double> seconds = history.convert_to_json()["seconds"];
  EXPECT_LE(seconds.size(), StatusHistory::kMaxSampleCount);
  EXPECT_GE(seconds.size(), StatusHistory::kMaxSampleCount / 2);
  EXPECT_GT(seconds.back(), 99'000);
  for (size_t index = 0; index < seconds.size(); ++index)
    ASSERT_EQ(seconds[index], index * seconds[1]);
  status.set_job_id(2);
  history.add_sample(200'000, status);
  EXPECT_EQ(history.convert_to_json()["seconds"].size(), 1);
}

}  // namespace
}  // namespace spotps::dashboard
