#include "object_store/remote_files.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "object_store/file_patterns.h"
#include "object_store/s3_requests.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;

// A mistyped URL should fail soon; a running job should outlast an outage of the storage.
constexpr auto kListingRetryTimeout = 4s;
constexpr auto kReadRetryTimeout = 120s;
constexpr size_t kMaxErrorBodySize = 16 << 10;
constexpr size_t kMaxListingBodySize = 16 << 20;

Result<HttpResponse> send_request(const std::string& url, const HttpRequest& request) {
  Result<HttpResponse> response = send_get_request(request);
  if (response.ok()) return response;
  return make_error(response.status().code(), "cannot read {}: {}", redact_location(url),
                    response.status().message());
}

Status make_response_error(const std::string& url, const HttpResponse& response) {
  if (response.status_code == 200) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot read {}: the server does not support Range requests",
                      redact_location(url));
  }
  ErrorCode code = ErrorCode::kIoError;
  if (response.status_code == 404) code = ErrorCode::kNotFound;
  if (response.status_code == 401 || response.status_code == 403 ||
      response.has_s3_error_code("ExpiredToken")) {
    code = ErrorCode::kPermissionDenied;
  }
  return make_error(code, "cannot read {}: HTTP status {}{}", redact_location(url),
                    response.status_code,
                    parse_s3_location(url) ? describe_s3_error(response) : "");
}

HttpRequest make_range_request(const std::string& url, uint64_t offset, size_t size) {
  const std::optional<S3Location> location = parse_s3_location(url);
  HttpRequest request = location ? make_s3_object_request(*location) : HttpRequest{.url = url};
  request.headers.push_back(fmt::format("Range: bytes={}-{}", offset, offset + size - 1));
  request.max_body_size = size + kMaxErrorBodySize;
  return request;
}

// Returns the ETag or else the modification time, in printable ASCII.
std::string get_version(const HttpResponse& response) {
  const std::string tag = response.get_header("etag");
  const std::string version = tag.empty() ? response.get_header("last-modified") : tag;
  const bool is_printable =
      std::ranges::all_of(version, [](char byte) { return byte >= ' ' && byte <= '~'; });
  return is_printable ? version : "escaped:" + absl::CHexEscape(version);
}

// Returns the complete length in a Content-Range header.
std::optional<uint64_t> get_file_size(const HttpResponse& response) {
  const std::string range = response.get_header("content-range");
  uint64_t size = 0;
  if (!absl::SimpleAtoi(range.substr(range.rfind('/') + 1), &size)) return std::nullopt;
  return size;
}

// Uses GET, because a presigned URL does not permit HEAD.
Result<std::vector<FileInfo>> describe_file(const std::string& url) {
  HttpRequest request = make_range_request(url, 0, 1);
  request.retry_timeout = kListingRetryTimeout;
  ASSIGN_OR_RETURN(const HttpResponse response, send_request(url, request));
  const bool is_empty =
      response.status_code == 416 || (response.status_code == 200 && response.body.empty());
  const std::optional<uint64_t> size = is_empty ? 0 : get_file_size(response);
  if (!size || (!is_empty && response.status_code != 206))
    return make_response_error(url, response);
  std::vector<FileInfo> files(1);
  files[0].location = url;
  files[0].byte_count = *size;
  files[0].version = get_version(response);
  return files;
}

Result<std::vector<FileInfo>> list_s3_prefix(const std::string& url, const S3Location& prefix) {
  std::vector<FileInfo> files;
  std::string continuation_token;
  do {
    HttpRequest request = make_s3_list_request(prefix, continuation_token);
    request.max_body_size = kMaxListingBodySize;
    request.retry_timeout = kListingRetryTimeout;
    ASSIGN_OR_RETURN(const HttpResponse response, send_request(url, request));
    if (response.status_code != 200) return make_response_error(url, response);
    const std::optional<S3ListPage> page = parse_s3_list_page(prefix.bucket, response.body);
    if (!page || (!continuation_token.empty() && page->continuation_token == continuation_token)) {
      return make_error(ErrorCode::kIoError, "cannot list {}: the response is not a valid listing",
                        url);
    }
    files.insert(files.end(), page->files.begin(), page->files.end());
    continuation_token = page->continuation_token;
  } while (!continuation_token.empty());
  std::ranges::sort(files, {}, &FileInfo::location);
  return files;
}

Result<std::vector<FileInfo>> list_s3_files(const std::string& url, S3Location location) {
  Status object_error;
  if (!location.key.empty() && !location.key.ends_with('/')) {
    Result<std::vector<FileInfo>> object = describe_file(url);
    // S3 answers 403 for an absent key if a policy allows listing only under certain prefixes, and
    // other servers answer 400 for a key with a wildcard.
    if (object.ok() || object.status().code() == ErrorCode::kUnavailable) return object;
    if (object.status().code() != ErrorCode::kNotFound) object_error = object.status();
    location.key += '/';
  }
  location.key = location.key.substr(0, location.key.find_first_of("*?["));
  Result<std::vector<FileInfo>> listing = list_s3_prefix(url, location);
  if (!object_error.ok() && (!listing.ok() || listing->empty())) return object_error;
  ASSIGN_OR_RETURN(std::vector<FileInfo> files, std::move(listing));
  return select_objects(url, std::move(files));
}

class RemoteSource final : public ByteSource {
 public:
  explicit RemoteSource(FileInfo file) : file_(std::move(file)) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    while (!bytes.empty()) {
      ASSIGN_OR_RETURN(const size_t byte_count, read_some(offset, bytes));
      offset += byte_count;
      bytes = bytes.subspan(byte_count);
    }
    return {};
  }

  size_t get_preferred_read_size() const override { return 8 << 20; }

 private:
  // Returns the number of bytes read, at least 1. A server may send only the start of a range.
  Result<size_t> read_some(uint64_t offset, std::span<char> bytes) const {
    HttpRequest request = make_range_request(file_.location, offset, bytes.size());
    request.retry_timeout = kReadRetryTimeout;
    // If-Match never matches a weak ETag.
    if (file_.version.starts_with('"')) request.headers.push_back("If-Match: " + file_.version);
    ASSIGN_OR_RETURN(const HttpResponse response, send_request(file_.location, request));
    if (has_changed(response)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} changed during the job: it no longer has {} bytes and version {}",
                        redact_location(file_.location), file_.byte_count, file_.version);
    }
    const bool is_whole_file = response.status_code == 200 && bytes.size() == file_.byte_count;
    if (response.status_code != 206 && !is_whole_file)
      return make_response_error(file_.location, response);
    const size_t size = response.body.size();
    const std::string body_range =
        fmt::format("bytes {}-{}/{}", offset, offset + size - 1, file_.byte_count);
    const bool is_valid = is_whole_file ? size == bytes.size()
                                        : size > 0 && size <= bytes.size() &&
                                              response.get_header("content-range") == body_range;
    if (!is_valid) {
      return make_error(ErrorCode::kIoError, "cannot read {}: the response is not the range {}-{}",
                        redact_location(file_.location), offset, offset + bytes.size() - 1);
    }
    std::ranges::copy(response.body, bytes.begin());
    return size;
  }

  bool has_changed(const HttpResponse& response) const {
    if (response.status_code == 412 || response.status_code == 416) return true;
    if (response.status_code != 200 && response.status_code != 206) return false;
    return get_version(response) != file_.version ||
           get_file_size(response).value_or(file_.byte_count) != file_.byte_count;
  }

  const FileInfo file_;
};

}  // namespace

Result<std::vector<FileInfo>> list_remote_files(const std::string& url) {
  const std::optional<S3Location> location = parse_s3_location(url);
  return location ? list_s3_files(url, *location) : describe_file(url);
}

std::unique_ptr<ByteSource> open_remote_file(const FileInfo& file) {
  return std::make_unique<RemoteSource>(file);
}

}  // namespace spotps::object_store
