#include "object_store/credentials/credential_chain.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <arpa/inet.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "base/environment.h"
#include "base/file_system.h"
#include "object_store/credentials/aws_profile.h"
#include "object_store/http_client.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;
using base::get_environment_value;

// The defaults of AWS's SDKs.
constexpr auto kInstanceMetadataTimeout = 1s;
constexpr auto kContainerTimeout = 2s;

Status make_source_error(const std::string& origin, const Status& error) {
  return make_error(
      error.code() == ErrorCode::kUnavailable ? error.code() : ErrorCode::kPermissionDenied,
      "cannot get credentials from {}: {}", origin, error.message());
}

Result<AwsCredentials> set_origin(const std::string& origin, Result<AwsCredentials> credentials) {
  if (!credentials.ok()) return make_source_error(origin, credentials.status());
  if (credentials->is_anonymous()) return credentials;
  if (credentials->secret_access_key.empty()) {
    return make_source_error(origin, {ErrorCode::kNotFound, "the secret access key is missing"});
  }
  credentials->origin = origin;
  return credentials;
}

Result<std::string> read_token_file(const std::string& path) {
  ASSIGN_OR_RETURN(std::string token, base::get_posix_file_system().read_file(path));
  absl::StripAsciiWhitespace(&token);
  return token;
}

// Returns kNotFound for status 404.
Result<std::string> get_body(const HttpAttempt& attempt) {
  if (!attempt.status.ok()) return attempt.status;
  const HttpResponse& response = attempt.response;
  if (response.status_code == 200) return response.body;
  return make_error(
      response.status_code == 404 ? ErrorCode::kNotFound : ErrorCode::kPermissionDenied,
      "HTTP status {}{}", response.status_code, describe_aws_error(response));
}

// The request that needs the credentials retries kUnavailable.
Result<std::string> fetch_body(const HttpRequest& request) {
  return get_body(send_request_once(request));
}

Result<AwsCredentials> make_temporary_credentials(
    absl::FunctionRef<std::string(const char*)> get_field, const char* token_field_name) {
  AwsCredentials credentials{get_field("AccessKeyId"), get_field("SecretAccessKey"),
                             get_field(token_field_name)};
  absl::Time expiration_time;
  if (credentials.is_anonymous() ||
      !absl::ParseTime(absl::RFC3339_full, get_field("Expiration"), &expiration_time, nullptr)) {
    return Status(ErrorCode::kDataLoss, "the response lacks AccessKeyId or a valid Expiration");
  }
  credentials.expiration_time = absl::ToChronoTime(expiration_time);
  return credentials;
}

Result<AwsCredentials> fetch_json_credentials(const HttpRequest& request) {
  ASSIGN_OR_RETURN(const std::string body, fetch_body(request));
  const auto json = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto get_field = [&](const char* name) {
    const auto field = json.find(name);
    return field != json.end() && field->is_string() ? field->get<std::string>() : "";
  };
  return make_temporary_credentials(get_field, "Token");
}

// The token file is read each time, because Kubernetes rotates it.
Result<AwsCredentials> assume_role_with_web_identity(const AwsProfile& profile,
                                                     const std::string& token_path) {
  const std::string role = profile.get_setting("role_arn", "AWS_ROLE_ARN");
  if (role.empty()) return Status(ErrorCode::kNotFound, "AWS_ROLE_ARN is not set");
  const std::string session = profile.get_setting("role_session_name", "AWS_ROLE_SESSION_NAME");
  ASSIGN_OR_RETURN(const std::string token, read_token_file(token_path));
  const std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}"
      "&WebIdentityToken={}",
      encode_uri(role), encode_uri(session.empty() ? "spotps" : session), encode_uri(token));
  std::string url = get_aws_endpoint_url("sts");
  if (url.empty()) url = "https://" + get_aws_host("sts", get_aws_region());
  const HttpRequest request{.method = "POST",
                            .url = url,
                            .headers = {"Content-Type: application/x-www-form-urlencoded"},
                            .body = form};
  ASSIGN_OR_RETURN(const std::string body, fetch_body(request));
  pugi::xml_document document;
  document.load_string(body.c_str());
  const pugi::xml_node fields = document.first_element_by_path(
      "AssumeRoleWithWebIdentityResponse/AssumeRoleWithWebIdentityResult/Credentials");
  return make_temporary_credentials(
      [&](const char* name) { return std::string(fields.child_value(name)); }, "SessionToken");
}

// Returns "" outside a container with a role.
std::string get_container_url() {
  const std::string path = get_environment_value({"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"});
  return path.empty() ? get_environment_value({"AWS_CONTAINER_CREDENTIALS_FULL_URI"})
                      : "http://169.254.170.2" + path;
}

Result<AwsCredentials> fetch_container_credentials(const std::string& url) {
  if (!is_allowed_container_url(url)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the URL is {}; expected HTTPS, a loopback address or the ECS or EKS agent",
                      url);
  }
  std::string token = get_environment_value({"AWS_CONTAINER_AUTHORIZATION_TOKEN"});
  const std::string token_path = get_environment_value({"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"});
  if (!token_path.empty()) {
    ASSIGN_OR_RETURN(token, read_token_file(token_path));
  }
  HttpRequest request{.url = url, .local_service_timeout = kContainerTimeout};
  if (!token.empty()) request.headers.push_back("Authorization: " + token);
  return fetch_json_credentials(request);
}

std::string get_instance_metadata_url(const AwsProfile& profile) {
  const std::string url =
      profile.get_setting("ec2_metadata_service_endpoint", "AWS_EC2_METADATA_SERVICE_ENDPOINT");
  if (!url.empty()) return url.substr(0, url.find_last_not_of('/') + 1);
  const std::string mode = profile.get_setting("ec2_metadata_service_endpoint_mode",
                                               "AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE");
  return absl::EqualsIgnoreCase(mode, "IPv6") ? "http://[fd00:ec2::254]" : "http://169.254.169.254";
}

// Uses IMDSv2. A machine whose service is unreachable or refuses a token is outside EC2.
Result<AwsCredentials> fetch_instance_credentials(const AwsProfile& profile) {
  if (absl::EqualsIgnoreCase(get_environment_value({"AWS_EC2_METADATA_DISABLED"}), "true")) {
    return AwsCredentials{.origin = "no credentials are configured"};
  }
  const std::string url = get_instance_metadata_url(profile);
  const HttpAttempt attempt =
      send_request_once({.method = "PUT",
                         .url = url + "/latest/api/token",
                         .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60"},
                         .local_service_timeout = kInstanceMetadataTimeout});
  const Result<std::string> token = get_body(attempt);
  if (!token.ok()) {
    const bool is_transient = token.status().code() == ErrorCode::kUnavailable;
    if (is_transient && attempt.response.status_code != 0) return token.status();
    return AwsCredentials{.origin = "no credentials are configured, and IMDSv2 issued no token: " +
                                    token.status().message(),
                          .is_source_unresponsive = is_transient && attempt.has_connected};
  }
  HttpRequest request{.url = url + "/latest/meta-data/iam/security-credentials/",
                      .headers = {"X-aws-ec2-metadata-token: " + *token},
                      .local_service_timeout = kInstanceMetadataTimeout};
  const Result<std::string> role = fetch_body(request);
  if (role.status().code() == ErrorCode::kNotFound) {
    return AwsCredentials{.origin = "the instance has no role"};
  }
  RETURN_IF_ERROR(role.status());
  request.url += role->substr(0, role->find('\n'));
  return fetch_json_credentials(request);
}

// Returns nullopt if the profile configures no credentials.
std::optional<AwsCredentials> get_profile_credentials(const AwsProfile& profile) {
  const std::string access_key_id = profile.get_setting("aws_access_key_id");
  if (!access_key_id.empty() && !profile.properties.contains("role_arn")) {
    return AwsCredentials{access_key_id, profile.get_setting("aws_secret_access_key"),
                          profile.get_setting("aws_session_token")};
  }
  // A later source would have another identity than the one that the profile selects.
  for (const char* name :
       {"role_arn", "sso_session", "sso_start_url", "login_session", "credential_process"}) {
    if (!profile.properties.contains(name)) continue;
    return AwsCredentials{
        .origin = fmt::format("profile {} uses {}, which is not supported", profile.name, name)};
  }
  return std::nullopt;
}

}  // namespace

Result<AwsCredentials> load_aws_credentials() {
  if (const std::string key_id = get_environment_value({"AWS_ACCESS_KEY_ID"}); !key_id.empty()) {
    return set_origin("the environment",
                      AwsCredentials{key_id, get_environment_value({"AWS_SECRET_ACCESS_KEY"}),
                                     get_environment_value({"AWS_SESSION_TOKEN"})});
  }
  ASSIGN_OR_RETURN(const AwsProfile profile, read_aws_profile());
  const std::string token_path =
      profile.get_setting("web_identity_token_file", "AWS_WEB_IDENTITY_TOKEN_FILE");
  if (!token_path.empty()) {
    return set_origin("the web identity", assume_role_with_web_identity(profile, token_path));
  }
  if (const auto credentials = get_profile_credentials(profile)) {
    return set_origin("profile " + profile.name, *credentials);
  }
  if (const std::string url = get_container_url(); !url.empty()) {
    return set_origin("the container", fetch_container_credentials(url));
  }
  return set_origin("the instance profile", fetch_instance_credentials(profile));
}

bool is_allowed_container_url(const std::string& url) {
  constexpr std::string_view kScheme = "http://";
  if (!url.starts_with(kScheme)) return url.starts_with("https://");
  std::string host = url.substr(kScheme.size(), url.find('/', kScheme.size()) - kScheme.size());
  const size_t port_index = host.find_last_not_of("0123456789");
  if (port_index != std::string::npos && host[port_index] == ':') host.resize(port_index);
  in_addr address{};
  return (host.starts_with("127.") && ::inet_pton(AF_INET, host.c_str(), &address) == 1) ||
         host == "localhost" || host == "[::1]" || host == "169.254.170.2" ||
         host == "169.254.170.23" || host == "[fd00:ec2::23]";
}

}  // namespace spotps::object_store
