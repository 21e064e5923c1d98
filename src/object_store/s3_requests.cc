#include "object_store/s3_requests.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <pugixml.hpp>

#include "base/environment.h"
#include "object_store/credentials/aws_profile.h"
#include "object_store/credentials/credential_cache.h"
#include "object_store/credentials/credential_chain.h"

namespace spotps::object_store {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr size_t kMaxHostLabelSize = 63;
constexpr const char* kInvalidCredentialCodes[] = {
    "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidTokenId", "InvalidAccessKeyId"};

std::string make_bucket_url(const std::string& bucket) {
  const std::string name = encode_uri(bucket);
  std::string endpoint = base::get_environment_value({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  while (endpoint.ends_with('/')) endpoint.pop_back();
  if (!endpoint.empty()) return fmt::format("{}/{}/", endpoint, name);
  const std::string host = get_aws_host("s3");
  // The wildcard certificate does not cover a name with dots, and a legacy name with uppercase
  // letters or underscores is not a host name.
  const bool is_host_label =
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos &&
      name.size() <= kMaxHostLabelSize;
  if (!is_host_label) return fmt::format("https://{}/{}/", host, name);
  return fmt::format("https://{}.{}/", name, host);
}

CredentialCache& get_credential_cache() {
  static CredentialCache cache(load_aws_credentials);
  return cache;
}

// S3 verifies the body against this header.
std::string make_payload_hash_header(std::string_view body) {
  unsigned char digest[SHA256_DIGEST_LENGTH];
  SHA256(reinterpret_cast<const unsigned char*>(body.data()), body.size(), digest);
  return fmt::format("x-amz-content-sha256: {:02x}", fmt::join(digest, ""));
}

Result<HttpResponse> send_with_credentials(HttpRequest request, const AwsCredentials& credentials) {
  if (!credentials.is_anonymous()) {
    request.signing_key = {get_aws_region(), credentials.access_key_id,
                           credentials.secret_access_key};
    request.headers.push_back(make_payload_hash_header(request.body));
    if (!credentials.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + credentials.session_token);
    }
  }
  return send_request_once(request);
}

bool reports_invalid_credentials(const HttpResponse& response) {
  return absl::c_any_of(kInvalidCredentialCodes,
                        [&](const char* code) { return response.has_aws_error_code(code); });
}

Result<HttpResponse> send_with_current_credentials(const HttpRequest& request) {
  CredentialCache& cache = get_credential_cache();
  ASSIGN_OR_RETURN(const AwsCredentials credentials,
                   cache.get_credentials(std::chrono::system_clock::now()));
  ASSIGN_OR_RETURN(HttpResponse response, send_with_credentials(request, credentials));
  const bool is_rejected = credentials.is_anonymous() ? response.status_code == 403
                                                      : reports_invalid_credentials(response);
  if (!is_rejected) return response;
  ASSIGN_OR_RETURN(const AwsCredentials new_credentials,
                   cache.replace_credentials(credentials, std::chrono::system_clock::now()));
  if (new_credentials == credentials) return response;
  return send_with_credentials(request, new_credentials);
}

std::string describe_credentials() {
  const auto credentials = get_credential_cache().get_credentials(std::chrono::system_clock::now());
  if (!credentials.ok()) return credentials.status().message();
  return (credentials->is_anonymous() ? "the request was anonymous: " : "credentials from ") +
         credentials->origin;
}

}  // namespace

S3Location parse_s3_url(std::string_view url) {
  url.remove_prefix(kScheme.size());
  const size_t slash_index = url.find('/');
  if (slash_index == std::string_view::npos) return {std::string(url), {}};
  return {std::string(url.substr(0, slash_index)), std::string(url.substr(slash_index + 1))};
}

std::string resolve_s3_url(std::string_view url) {
  const S3Location location = parse_s3_url(url);
  return make_bucket_url(location.bucket) + encode_uri(location.key, /*keeps_slashes=*/true);
}

// libcurl 7.88 signs a query as given, so its parameters must be sorted and have an equals sign.
std::string make_s3_list_url(std::string_view url, const std::string& continuation_token) {
  const S3Location prefix = parse_s3_url(url);
  std::string list_url = make_bucket_url(prefix.bucket) + '?';
  if (!continuation_token.empty()) {
    list_url += fmt::format("continuation-token={}&", encode_uri(continuation_token));
  }
  return list_url + "list-type=2&prefix=" + encode_uri(prefix.key);
}

Result<HttpResponse> send_s3_request(const HttpRequest& request) {
  return retry_request(request.retry, [&] { return send_with_current_credentials(request); });
}

std::optional<S3ListPage> parse_s3_list_page(const std::string& bucket, const std::string& body) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) return std::nullopt;
  const pugi::xml_node root = document.child("ListBucketResult");
  S3ListPage page;
  for (const pugi::xml_node object : root.children("Contents")) {
    FileInfo& file = page.files.emplace_back();
    file.location = fmt::format("{}{}/{}", kScheme, bucket, object.child_value("Key"));
    file.byte_count = object.child("Size").text().as_ullong();
    file.version = object.child_value("ETag");
  }
  const bool is_truncated = root.child("IsTruncated").text().as_bool();
  if (is_truncated) page.continuation_token = root.child_value("NextContinuationToken");
  if (!root || (is_truncated && page.continuation_token.empty())) return std::nullopt;
  return page;
}

Status make_s3_error(const HttpResponse& response) {
  const Status http_error = make_http_error(response);
  const ErrorCode code =
      reports_invalid_credentials(response) ? ErrorCode::kPermissionDenied : http_error.code();
  std::string message = http_error.message();
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  if (const pugi::xml_node error = document.child("Error")) {
    message += fmt::format(" ({}: {})", absl::CHexEscape(error.child_value("Code")),
                           absl::CHexEscape(error.child_value("Message")));
  }
  const std::string region = response.get_header("x-amz-bucket-region");
  if (!region.empty() && region != get_aws_region()) {
    message += fmt::format(" (set AWS_REGION={})", absl::CHexEscape(region));
  } else if (code == ErrorCode::kPermissionDenied) {
    message += fmt::format(" ({})", describe_credentials());
  }
  return {code, message};
}

}  // namespace spotps::object_store
