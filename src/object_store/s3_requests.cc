#include "object_store/s3_requests.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <pugixml.hpp>

#include "base/environment.h"

namespace spotps::object_store {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr size_t kMaxHostLabelSize = 63;
constexpr const char* kEmptyPayloadHash =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

// libcurl 7.88 signs the URL as given, so it must be in the canonical form of Signature Version 4:
// every reserved byte encoded, and the query parameters sorted.
std::string encode_uri(std::string_view text, bool keeps_slashes) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_kept = absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_' ||
                         byte == '~' || (byte == '/' && keeps_slashes);
    encoded += is_kept ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string get_region() {
  const std::string region = base::get_environment_value({"AWS_REGION", "AWS_DEFAULT_REGION"});
  return region.empty() ? "us-east-1" : region;
}

std::string make_bucket_url(const std::string& bucket) {
  const std::string name = encode_uri(bucket, false);
  std::string endpoint = base::get_environment_value({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  while (endpoint.ends_with('/')) endpoint.pop_back();
  if (!endpoint.empty()) return fmt::format("{}/{}/", endpoint, name);
  const std::string region = get_region();
  const std::string host =
      fmt::format("s3.{}.amazonaws.com{}", region, region.starts_with("cn-") ? ".cn" : "");
  // The wildcard certificate does not cover a name with dots, and a legacy name with uppercase
  // letters or underscores is not a host name.
  const bool is_host_label =
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos &&
      name.size() <= kMaxHostLabelSize;
  if (!is_host_label) return fmt::format("https://{}/{}/", host, name);
  return fmt::format("https://{}.{}/", name, host);
}

HttpRequest make_signed_request(std::string url) {
  HttpRequest request{.url = std::move(url)};
  const std::string access_key_id = base::get_environment_value({"AWS_ACCESS_KEY_ID"});
  if (access_key_id.empty()) return request;
  request.credentials = {get_region(), access_key_id,
                         base::get_environment_value({"AWS_SECRET_ACCESS_KEY"})};
  request.headers.push_back(fmt::format("x-amz-content-sha256: {}", kEmptyPayloadHash));
  const std::string token = base::get_environment_value({"AWS_SESSION_TOKEN"});
  if (!token.empty()) request.headers.push_back("x-amz-security-token: " + token);
  return request;
}

}  // namespace

std::optional<S3Location> parse_s3_location(std::string_view location) {
  if (!location.starts_with(kScheme)) return std::nullopt;
  location.remove_prefix(kScheme.size());
  const size_t slash_index = location.find('/');
  if (slash_index == std::string_view::npos) return S3Location{std::string(location), {}};
  return S3Location{std::string(location.substr(0, slash_index)),
                    std::string(location.substr(slash_index + 1))};
}

HttpRequest make_s3_object_request(const S3Location& location) {
  return make_signed_request(make_bucket_url(location.bucket) + encode_uri(location.key, true));
}

HttpRequest make_s3_list_request(const S3Location& prefix, const std::string& continuation_token) {
  std::string url = make_bucket_url(prefix.bucket) + '?';
  if (!continuation_token.empty()) {
    url += fmt::format("continuation-token={}&", encode_uri(continuation_token, false));
  }
  return make_signed_request(url + "list-type=2&prefix=" + encode_uri(prefix.key, false));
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

std::string describe_s3_error(const HttpResponse& response) {
  std::string description;
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  if (const pugi::xml_node error = document.child("Error")) {
    description = fmt::format(" ({}: {})", absl::CHexEscape(error.child_value("Code")),
                              absl::CHexEscape(error.child_value("Message")));
  }
  const std::string region = response.get_header("x-amz-bucket-region");
  if (!region.empty() && region != get_region()) {
    description += fmt::format(" (set AWS_REGION={})", absl::CHexEscape(region));
  } else if (response.status_code == 403 &&
             base::get_environment_value({"AWS_ACCESS_KEY_ID"}).empty()) {
    description += " (the request was anonymous; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY)";
  }
  return description;
}

}  // namespace spotps::object_store
