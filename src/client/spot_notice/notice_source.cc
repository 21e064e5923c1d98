#include "client/spot_notice/notice_source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <ctime>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <utility>

#include "base/curl_library.h"

namespace spotps::client {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

constexpr long kHttpOk = 200;
constexpr long kHttpUnauthorized = 401;
constexpr long kHttpNotFound = 404;

Status make_reply_error(std::string_view item, const MetadataReply& reply) {
  return make_error(ErrorCode::kUnavailable, "unexpected reply for {}: status {}, body \"{:.80}\"",
                    item, reply.status_code, reply.body);
}

// Returns a discarded value unless the reply is a success with valid JSON.
Json parse_json_body(const MetadataReply& reply) {
  return Json::parse(reply.status_code == kHttpOk ? reply.body : "", nullptr,
                     /*allow_exceptions=*/false);
}

// Returns an empty string unless object has a string called name.
std::string get_string(const Json& object, const char* name) {
  const auto field = object.find(name);
  return field != object.end() && field->is_string() ? field->get<std::string>() : "";
}

// Returns the body of a successful reply if it is one word, which is safe in a header; else "".
std::string get_word(const MetadataReply& reply) {
  std::string word(absl::StripAsciiWhitespace(reply.body));
  return reply.status_code == kHttpOk && std::ranges::all_of(word, absl::ascii_isgraph) ? word : "";
}

// Rebalance recommendations signal only a higher risk, so they are not read.
class AwsSource final : public NoticeSource {
 public:
  explicit AwsSource(std::chrono::milliseconds timeout) : timeout_(timeout) {}

  std::string get_default_url() const override { return "http://169.254.169.254"; }
  std::chrono::milliseconds get_poll_interval() const override { return 5s; }

  Result<bool> poll_notice(const MetadataClient& client) override {
    if (!token_) token_ = fetch_token(client);
    ASSIGN_OR_RETURN(MetadataReply reply, fetch_action(client, *token_));
    if (reply.status_code == kHttpUnauthorized) {
      token_ = fetch_token(client);
      ASSIGN_OR_RETURN(reply, fetch_action(client, *token_));
    }
    if (reply.status_code == kHttpNotFound) return false;
    // The time is approximate, so a notice counts even if its time has passed.
    const std::string action = get_string(parse_json_body(reply), "action");
    if (action == "terminate" || action == "stop" || action == "hibernate") return true;
    return make_reply_error("spot/instance-action", reply);
  }

 private:
  // In a container the reply can exceed its hop limit. An empty token then selects IMDSv1.
  std::string fetch_token(const MetadataClient& client) const {
    const Result<MetadataReply> reply = client.send_request(
        {.method = "PUT",
         .path = "/latest/api/token",
         .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 3600", "Content-Length: 0"},
         .timeout = timeout_});
    return reply.ok() ? get_word(*reply) : "";
  }

  Result<MetadataReply> fetch_action(const MetadataClient& client, const std::string& token) const {
    MetadataRequest request{.path = "/latest/meta-data/spot/instance-action", .timeout = timeout_};
    if (!token.empty()) request.headers.push_back("X-aws-ec2-metadata-token: " + token);
    return client.send_request(request);
  }

  std::chrono::milliseconds timeout_;
  std::optional<std::string> token_;
};

class GcpSource final : public NoticeSource {
 public:
  explicit GcpSource(std::chrono::milliseconds timeout) : timeout_(timeout) {}

  std::string get_default_url() const override { return "http://metadata.google.internal"; }
  std::chrono::milliseconds get_poll_interval() const override { return 1s; }

  Result<bool> poll_notice(const MetadataClient& client) override {
    MetadataRequest request{.path = "/computeMetadata/v1/instance/preempted",
                            .headers = {"Metadata-Flavor: Google"},
                            .timeout = timeout_};
    // Without an ETag, a long poll would miss a flag that is already set.
    if (const std::string etag = std::exchange(etag_, {}); !etag.empty()) {
      request.path += fmt::format("?wait_for_change=true&timeout_sec={}&last_etag={}",
                                  kLongPollTime.count(), etag);
      request.timeout += kLongPollTime;
    }
    ASSIGN_OR_RETURN(const MetadataReply reply, client.send_request(request));
    const std::string flag = get_word(reply);
    if (flag != "TRUE" && flag != "FALSE") return make_reply_error("instance/preempted", reply);
    if (std::ranges::all_of(reply.etag, absl::ascii_isalnum)) etag_ = reply.etag;
    return flag == "TRUE";
  }

 private:
  static constexpr std::chrono::seconds kLongPollTime = 20s;

  std::chrono::milliseconds timeout_;
  std::string etag_;
};

class AzureSource final : public NoticeSource {
 public:
  explicit AzureSource(std::chrono::milliseconds timeout) : timeout_(timeout) {}

  std::string get_default_url() const override { return "http://169.254.169.254"; }
  std::chrono::milliseconds get_poll_interval() const override { return 1s; }

  Result<bool> poll_notice(const MetadataClient& client) override {
    if (machine_name_.empty()) RETURN_IF_ERROR(fetch_machine_name(client));
    ASSIGN_OR_RETURN(
        const MetadataReply reply,
        client.send_request({.path = "/metadata/scheduledevents?api-version=2020-07-01",
                             .headers = {"Metadata: true"},
                             .timeout = is_service_on_ ? timeout_ : kStartupTime}));
    const Json document = parse_json_body(reply);
    const auto events = document.find("Events");
    if (events == document.end() || !events->is_array()) {
      return make_reply_error("scheduledevents", reply);
    }
    if (!std::exchange(is_service_on_, true)) {
      for (const Json& event : *events) {
        if (is_started_restart(event)) past_event_ids_.insert(get_string(event, "EventId"));
      }
    }
    return std::any_of(events->begin(), events->end(), [this](const Json& event) {
      return names_this_machine(event) && is_imminent_revocation(event) &&
             !(is_started_restart(event) && past_event_ids_.contains(get_string(event, "EventId")));
    });
  }

 private:
  // The first request switches the service on, which can take two minutes.
  static constexpr std::chrono::milliseconds kStartupTime = 150s;
  static constexpr std::time_t kDrainLeadSeconds = 60;

  Status fetch_machine_name(const MetadataClient& client) {
    ASSIGN_OR_RETURN(
        const MetadataReply reply,
        client.send_request(
            {.path = "/metadata/instance/compute/name?api-version=2021-02-01&format=text",
             .headers = {"Metadata: true"},
             .timeout = timeout_}));
    machine_name_ = get_word(reply);
    return machine_name_.empty() ? make_reply_error("instance/compute/name", reply) : Status();
  }

  // Every machine of an availability set or placement group receives each event.
  bool names_this_machine(const Json& event) const {
    const auto resources = event.find("Resources");
    return resources != event.end() &&
           std::any_of(resources->begin(), resources->end(), [this](const Json& name) {
             return name.is_string() &&
                    absl::EqualsIgnoreCase(name.get<std::string>(), machine_name_);
           });
  }

  // Such an event stays listed for minutes after the machine has started again.
  static bool is_started_restart(const Json& event) {
    const std::string type = get_string(event, "EventType");
    return (type == "Reboot" || type == "Redeploy") &&
           get_string(event, "EventStatus") == "Started";
  }

  // Maintenance is announced minutes ahead and can be cancelled, so it counts only near its time.
  static bool is_imminent_revocation(const Json& event) {
    const std::string type = get_string(event, "EventType");
    if (type == "Preempt") return true;
    if (type != "Terminate" && type != "Reboot" && type != "Redeploy") return false;
    const std::string not_before = get_string(event, "NotBefore");
    if (not_before.empty()) return get_string(event, "EventStatus") == "Started";
    const std::time_t start_time = base::get_curl().getdate(not_before.c_str(), nullptr);
    return start_time >= 0 && start_time - std::time(nullptr) <= kDrainLeadSeconds;
  }

  std::chrono::milliseconds timeout_;
  std::string machine_name_;
  bool is_service_on_ = false;
  std::set<std::string> past_event_ids_;  // The restarts that had begun before the first poll.
};

}  // namespace

Result<std::unique_ptr<NoticeSource>> NoticeSource::create(
    std::string_view provider, std::chrono::milliseconds request_timeout) {
  RETURN_IF_ERROR(base::load_curl());
  if (provider == "aws") return std::make_unique<AwsSource>(request_timeout);
  if (provider == "gcp") return std::make_unique<GcpSource>(request_timeout);
  if (provider == "azure") return std::make_unique<AzureSource>(request_timeout);
  return make_error(ErrorCode::kInvalidArgument,
                    "the spot notice provider is \"{}\"; expected aws, gcp or azure", provider);
}

}  // namespace spotps::client
