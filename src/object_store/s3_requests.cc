#include "object_store/s3_requests.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <mutex>
#include <pugixml.hpp>

#include "object_store/credentials/aws_profile.h"
#include "object_store/credentials/credential_cache.h"
#include "object_store/credentials/credential_chain.h"
#include "object_store/process_local.h"
#include "object_store/request_retry.h"

namespace spotps::object_store {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr size_t kMaxHostLabelSize = 63;
constexpr const char* kInvalidCredentialCodes[] = {
    "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidTokenId", "InvalidAccessKeyId"};

// What a bucket's error responses have asked for.
struct BucketSettings {
  std::string region;
  bool requires_checksum = false;

  bool operator==(const BucketSettings&) const = default;
};

class BucketSettingsCache {
 public:
  BucketSettings get_settings(const std::string& bucket) {
    const std::lock_guard lock(mutex_);
    const auto entry = settings_.find(bucket);
    return entry == settings_.end() ? BucketSettings{get_aws_region()} : entry->second;
  }

  void set_settings(const std::string& bucket, const BucketSettings& settings) {
    const std::lock_guard lock(mutex_);
    settings_[bucket] = settings;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, BucketSettings> settings_;
};

bool is_host_label(std::string_view name) {
  return !name.empty() && name.size() <= kMaxHostLabelSize &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
}

BucketSettings revise_settings(BucketSettings settings, const HttpResponse& response) {
  if (response.status_code != 301 && response.status_code != 400) return settings;
  std::string region = response.get_header("x-amz-bucket-region");
  if (region.empty()) region = response.find_element("Region");
  if (is_host_label(region)) settings.region = region;
  // Object Lock requires the header. Other buckets are spared the cost of MD5.
  const std::string message = absl::AsciiStrToLower(response.find_element("Message"));
  settings.requires_checksum |= message.find("content-md5") != std::string::npos;
  return settings;
}

std::string make_bucket_url(const std::string& bucket, const std::string& region) {
  const std::string name = encode_uri(bucket);
  const std::string endpoint = get_aws_endpoint_url("s3");
  if (!endpoint.empty()) return fmt::format("{}/{}/", endpoint, name);
  const std::string host = get_aws_host("s3", region);
  // The wildcard certificate does not cover a name with dots, and a legacy name with uppercase
  // letters or underscores is not a host name.
  if (!is_host_label(name)) return fmt::format("https://{}/{}/", host, name);
  return fmt::format("https://{}.{}/", name, host);
}

std::string make_target_url(const S3Target& target, const std::string& region) {
  return make_bucket_url(target.location.bucket, region) +
         encode_uri(target.location.key, /*keeps_slashes=*/true) + target.query;
}

CredentialCache& get_credential_cache() {
  struct ProcessCredentials {
    CredentialCache cache{load_aws_credentials};
  };
  return get_process_local<ProcessCredentials>().cache;
}

// S3 verifies the body against this header.
std::string make_payload_hash_header(std::string_view provider, std::string_view body) {
  unsigned char digest[SHA256_DIGEST_LENGTH];
  SHA256(reinterpret_cast<const unsigned char*>(body.data()), body.size(), digest);
  return fmt::format("x-{}-content-sha256: {:02x}", provider, fmt::join(digest, ""));
}

std::string make_checksum_header(std::string_view body) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned int digest_size = 0;
  EVP_Digest(body.data(), body.size(), digest, &digest_size, EVP_md5(), nullptr);
  return "Content-MD5: " + absl::Base64Escape({reinterpret_cast<const char*>(digest), digest_size});
}

HttpAttempt send_signed_request(const S3Target& target, HttpRequest request,
                                const BucketSettings& settings, const AwsCredentials& credentials) {
  request.url = make_target_url(target, settings.region);
  if (settings.requires_checksum && request.method == "PUT") {
    request.headers.push_back(make_checksum_header(request.body));
  }
  if (!credentials.is_anonymous()) {
    const bool is_amazon = target.dialect == S3Dialect::kAmazon;
    request.signing_key = {
        is_amazon ? fmt::format("aws:amz:{}:s3", settings.region) : "goog:goog:auto:storage",
        credentials.access_key_id, credentials.secret_access_key};
    request.headers.push_back(make_payload_hash_header(is_amazon ? "amz" : "goog", request.body));
    if (is_amazon && !credentials.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + credentials.session_token);
    }
  }
  return send_request_once(request);
}

HttpAttempt send_with_credentials(const S3Target& target, const HttpRequest& request,
                                  const AwsCredentials& credentials) {
  constexpr int kMaxRevisionCount = 2;  // One for each setting.
  auto& cache = get_process_local<BucketSettingsCache>();
  BucketSettings settings = cache.get_settings(target.location.bucket);
  for (int revision_count = 0;; ++revision_count) {
    HttpAttempt attempt = send_signed_request(target, request, settings, credentials);
    const BucketSettings new_settings = revise_settings(settings, attempt.response);
    if (new_settings == settings || revision_count == kMaxRevisionCount) return attempt;
    settings = new_settings;
    cache.set_settings(target.location.bucket, settings);
  }
}

bool reports_invalid_credentials(const HttpResponse& response) {
  return absl::c_any_of(kInvalidCredentialCodes,
                        [&](const char* code) { return response.has_aws_error_code(code); });
}

HttpAttempt send_with_current_credentials(const S3Target& target, const HttpRequest& request) {
  CredentialCache& cache = get_credential_cache();
  const auto credentials = cache.get_credentials(std::chrono::system_clock::now());
  if (!credentials.ok()) return {credentials.status()};
  HttpAttempt attempt = send_with_credentials(target, request, *credentials);
  const bool is_rejected = credentials->is_anonymous()
                               ? attempt.response.status_code == 403
                               : reports_invalid_credentials(attempt.response);
  if (!attempt.status.ok() || !is_rejected) return attempt;
  const auto new_credentials =
      cache.replace_credentials(*credentials, std::chrono::system_clock::now());
  if (!new_credentials.ok()) return {new_credentials.status()};
  if (new_credentials->is_source_unresponsive) {
    return {Status(ErrorCode::kUnavailable, new_credentials->origin)};
  }
  if (*new_credentials == *credentials) return attempt;
  return send_with_credentials(target, request, *new_credentials);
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
  return make_target_url({parse_s3_url(url)}, get_aws_region());
}

S3Target make_s3_list_target(std::string_view url, const std::string& continuation_token) {
  const S3Location prefix = parse_s3_url(url);
  std::string query = "?";
  if (!continuation_token.empty()) {
    query += fmt::format("continuation-token={}&", encode_uri(continuation_token));
  }
  return {{prefix.bucket, ""}, query + "list-type=2&prefix=" + encode_uri(prefix.key)};
}

Result<HttpResponse> send_s3_request(const S3Target& target, HttpRequest request) {
  request.url = make_target_url(target, get_aws_region());
  return retry_request(std::move(request), [&](const HttpRequest& attempt_request) {
    return send_with_current_credentials(target, attempt_request);
  });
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
  std::string message = http_error.message() + describe_aws_error(response);
  if (code == ErrorCode::kPermissionDenied) {
    message += fmt::format(" ({})", describe_credentials());
  }
  return {code, message};
}

}  // namespace spotps::object_store
