#include "object_store/remote_files.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "object_store/file_patterns.h"
#include "object_store/name_order.h"
#include "object_store/request_retry.h"
#include "object_store/s3_requests.h"
#include "object_store/table_formats.h"

namespace spotps::object_store {
namespace {

constexpr std::chrono::milliseconds kMaxRateInterval = std::chrono::minutes(1);
constexpr size_t kMaxListingBodySize = 16 << 20;
constexpr size_t kMaxSingleReadSize = 1 << 20;  // Holds the manifest of a model of over 100 GB.

Status make_read_error(const std::string& url, const Status& error) {
  return make_error(error.code(), "cannot read {}: {}", redact_location(url), error.message());
}

Result<HttpResponse> send_request(const std::string& url, const HttpRequest& request) {
  Result<HttpResponse> response = is_s3_url(url) ? send_s3_request({parse_s3_url(url)}, request)
                                                 : retry_request(request, send_request_once);
  if (response.ok()) return response;
  return make_read_error(url, response.status());
}

Status make_response_error(const std::string& url, const HttpResponse& response) {
  if (response.status_code == 200) {
    return make_read_error(
        url, {ErrorCode::kInvalidArgument, "the server does not support Range requests"});
  }
  return make_read_error(url, is_s3_url(url) ? make_s3_error(response) : make_http_error(response));
}

// Requests ranges of the bytes of one file as they are stored.
class RangeClient {
 public:
  RangeClient(std::string url, RetryPolicy retry)
      : url_(std::move(url)), retry_(std::move(retry)) {}

  // The body of a response with status 206 goes to bytes.
  Result<HttpResponse> fetch_range(uint64_t offset, std::span<char> bytes,
                                   const std::string& version,
                                   std::chrono::milliseconds rate_interval = kFirstRateInterval) {
    const size_t size = bytes.size();
    HttpRequest request{.url = url_,
                        .headers = {fmt::format("Range: bytes={}-{}", offset, offset + size - 1)},
                        .max_body_size = size + kMaxErrorBodySize,
                        .accepts_gzip = is_stored_as_gzip_,
                        .destination = bytes,
                        .rate_interval = rate_interval,
                        .retry = retry_};
    // If-Match never matches a weak ETag.
    if (version.starts_with('"')) request.headers.push_back("If-Match: " + version);
    ASSIGN_OR_RETURN(HttpResponse response, send_request(url_, request));
    if (is_stored_as_gzip_ || response.get_header("x-goog-stored-content-encoding") != "gzip") {
      return response;
    }
    // Unless gzip is accepted, Cloud Storage decompresses such an object and ignores Range. It is
    // not accepted from the start, because a web server would then compress plain files.
    request.accepts_gzip = is_stored_as_gzip_ = true;
    return send_request(url_, request);
  }

 private:
  const std::string url_;
  const RetryPolicy retry_;
  bool is_stored_as_gzip_ = false;
};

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

Result<S3ListPage> fetch_list_page(const std::string& prefix, const std::string& continuation_token,
                                   const RetryPolicy& retry) {
  const Result<HttpResponse> response =
      send_s3_request(make_s3_list_target(prefix, continuation_token),
                      {.max_body_size = kMaxListingBodySize, .expects_xml = true, .retry = retry});
  if (!response.ok()) return make_read_error(prefix, response.status());
  // A listing without matches has status 200. A gateway without a backend also answers 404.
  if (response->status_code == 404 &&
      !(continuation_token.empty() && response->has_aws_error_code("NoSuchBucket"))) {
    return Status(ErrorCode::kIoError, make_response_error(prefix, *response).message());
  }
  if (response->status_code != 200) return make_response_error(prefix, *response);
  auto page = parse_s3_list_page(parse_s3_url(prefix).bucket, response->body);
  if (!page || (!continuation_token.empty() && page->continuation_token == continuation_token)) {
    return make_error(ErrorCode::kIoError, "cannot list {}: the response is not a valid listing",
                      redact_location(prefix));
  }
  return *std::move(page);
}

// Returns kNotFound for an S3 object only if the store has shown that it is absent. S3 answers 403
// for an absent key if a policy allows listing only under certain prefixes, and a 404 without an
// error code may be a gateway's. A listing decides both cases.
Status make_object_error(const std::string& url, const HttpResponse& response,
                         const RetryPolicy& retry) {
  Status error = make_response_error(url, response);
  const bool is_ambiguous = response.status_code == 403 ||
                            (response.status_code == 404 && response.find_element("Code").empty());
  if (!is_s3_url(url) || !is_ambiguous) return error;
  const Result<S3ListPage> page = fetch_list_page(url, "", retry);
  // A key precedes every other key that starts with it.
  if (page.ok() && (page->files.empty() ? page->continuation_token.empty()
                                        : page->files.front().location != url)) {
    return {ErrorCode::kNotFound, error.message() + "; a listing shows that the object is absent"};
  }
  if (error.code() != ErrorCode::kNotFound) return error;
  return {ErrorCode::kIoError, error.message()};
}

// Answers from the listing of listed_prefix where it can, and otherwise sends requests.
class S3MarkerLookup final : public MarkerLookup {
 public:
  // objects is sorted bytewise, and must outlive the lookup.
  S3MarkerLookup(std::string listed_prefix, std::span<const FileInfo> objects, RetryPolicy retry)
      : listed_prefix_(std::move(listed_prefix)), objects_(objects), retry_(std::move(retry)) {}

  // Whether a lookup in directory was denied, and so shows nothing.
  bool is_denied(const std::string& directory) const {
    return denied_directories_.contains(directory);
  }

  Result<bool> has_directory(const std::string& directory,
                             const std::vector<std::string>& marker_file_names) override {
    if (directory.starts_with(listed_prefix_)) {
      return !select_names(objects_, directory, directory.size()).empty();
    }
    Result<bool> has_object = has_any_object(directory);
    if (has_object.status().code() != ErrorCode::kPermissionDenied) return has_object;
    ASSIGN_OR_RETURN(const auto names, select_readable_names(directory, marker_file_names));
    return !names.empty();
  }

  Result<std::vector<std::string>> list_names(
      const std::string& directory, const std::string& prefix,
      const std::vector<std::string>& marker_file_names) override {
    const std::string url = directory + prefix;
    if (url.starts_with(listed_prefix_)) return select_names(objects_, url, directory.size());
    const auto objects = list_s3_prefix(url, retry_);
    // A policy may allow listing only under the input's prefix.
    if (objects.status().code() == ErrorCode::kPermissionDenied) {
      return select_readable_names(directory, marker_file_names);
    }
    RETURN_IF_ERROR(objects.status());
    return select_names(*objects, url, directory.size());
  }

 private:
  Result<std::vector<std::string>> select_readable_names(const std::string& directory,
                                                         const std::vector<std::string>& names) {
    std::vector<std::string> readable_names;
    for (const std::string& name : names) {
      const Result<FileInfo> file = describe_remote_file(directory + name, retry_);
      if (file.ok()) readable_names.push_back(name);
      if (file.status().code() == ErrorCode::kPermissionDenied)
        denied_directories_.insert(directory);
      if (file.status().code() == ErrorCode::kUnavailable) return file.status();
    }
    return readable_names;
  }

  // A page may have no key although later ones have.
  Result<bool> has_any_object(const std::string& prefix) const {
    S3ListPage page;
    do {
      ASSIGN_OR_RETURN(page, fetch_list_page(prefix, page.continuation_token, retry_));
    } while (page.files.empty() && !page.continuation_token.empty());
    return !page.files.empty();
  }

  static std::vector<std::string> select_names(std::span<const FileInfo> objects,
                                               const std::string& url, size_t name_index) {
    std::vector<std::string> names;
    for (auto object = std::ranges::lower_bound(objects, url, {}, &FileInfo::location);
         object != objects.end() && object->location.starts_with(url); ++object) {
      names.push_back(object->location.substr(name_index));
    }
    return names;
  }

  const std::string listed_prefix_;
  const std::span<const FileInfo> objects_;
  const RetryPolicy retry_;
  std::set<std::string> denied_directories_;
};

Result<std::vector<FileInfo>> list_s3_files(const std::string& url, const RetryPolicy& retry) {
  S3Location location = parse_s3_url(url);
  Status object_error;
  if (!location.key.empty() && !location.key.ends_with('/')) {
    const Result<FileInfo> object = describe_remote_file(url, retry);
    if (object.ok()) return std::vector{*object};
    if (object.status().code() == ErrorCode::kUnavailable) return object.status();
    // A policy may allow the listing of "key/", and nothing that shows whether "key" exists.
    if (object.status().code() != ErrorCode::kNotFound) object_error = object.status();
    location.key += '/';
  }
  const std::string key_prefix = location.key.substr(0, location.key.find_first_of("*?[{"));
  const std::string prefix = fmt::format("s3://{}/{}", location.bucket, key_prefix);
  const Result<std::vector<FileInfo>> listing = list_s3_prefix(prefix, retry);
  if (listing.status().code() == ErrorCode::kUnavailable) return listing.status();
  if (!object_error.ok() && (!listing.ok() || listing->empty())) return object_error;
  RETURN_IF_ERROR(listing.status());
  std::vector<FileInfo> files = select_objects(url, *listing);
  std::vector<std::string> locations(files.size());
  std::ranges::transform(files, locations.begin(), &FileInfo::location);
  S3MarkerLookup markers(prefix, *listing, retry);
  RETURN_IF_ERROR(check_files_are_not_in_tables(locations, markers));
  for (FileInfo& file : files) {
    file.unlisted_table_root = find_hidden_table_root(
        file.location, [&](const std::string& directory) { return markers.is_denied(directory); });
  }
  std::ranges::sort(files, precedes_in_name_order, &FileInfo::location);
  return files;
}

class RemoteSource final : public ByteSource {
 public:
  RemoteSource(const FileInfo& file, const RetryPolicy& retry)
      : file_(file), retry_(retry), client_(file.location, retry) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    while (!bytes.empty()) {
      ASSIGN_OR_RETURN(const size_t byte_count, read_some(offset, bytes));
      offset += byte_count;
      bytes = bytes.subspan(byte_count);
    }
    return {};
  }

  size_t get_preferred_read_size() const override { return 8 << 20; }

  std::chrono::duration<double> get_body_time() const { return body_time_; }

 private:
  // Returns the number of bytes read, at least 1. A server may send only the start of a range.
  Result<size_t> read_some(uint64_t offset, std::span<char> bytes) {
    ASSIGN_OR_RETURN(const HttpResponse response,
                     client_.fetch_range(offset, bytes, file_.version, rate_interval_));
    body_time_ += response.body_time;
    // If new connections are no faster, they are tried less and less often.
    rate_interval_ = response.is_incomplete ? std::min(2 * rate_interval_, kMaxRateInterval)
                                            : kFirstRateInterval;
    if (has_changed(response)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} changed during the job: it no longer has {} bytes and version {}",
                        redact_location(file_.location), file_.byte_count, file_.version);
    }
    const bool is_whole_file = response.status_code == 200 && bytes.size() == file_.byte_count;
    if (response.status_code != 206 && !is_whole_file)
      return make_object_error(file_.location, response, retry_);
    const bool is_valid =
        is_whole_file ? response.body.size() == bytes.size() : has_valid_range(response, offset);
    if (!is_valid) {
      return make_error(ErrorCode::kIoError, "cannot read {}: the response is not the range {}-{}",
                        redact_location(file_.location), offset, offset + bytes.size() - 1);
    }
    if (!is_whole_file) return response.destination_size;
    std::ranges::copy(response.body, bytes.begin());
    return bytes.size();
  }

  bool has_valid_range(const HttpResponse& response, uint64_t offset) const {
    const size_t size = response.destination_size;
    if (size == 0 || !response.body.empty()) return false;
    const std::string range = response.get_header("content-range");
    if (response.is_incomplete) return range.starts_with(fmt::format("bytes {}-", offset));
    return range == fmt::format("bytes {}-{}/{}", offset, offset + size - 1, file_.byte_count);
  }

  bool has_changed(const HttpResponse& response) const {
    if (response.status_code == 412 || response.status_code == 416) return true;
    if (response.status_code != 200 && response.status_code != 206) return false;
    return (!file_.version.empty() && get_version(response) != file_.version) ||
           get_file_size(response).value_or(file_.byte_count) != file_.byte_count;
  }

  const FileInfo file_;
  const RetryPolicy retry_;
  RangeClient client_;
  std::chrono::milliseconds rate_interval_ = kFirstRateInterval;
  std::chrono::duration<double> body_time_{0};  // Of all responses.
};

}  // namespace

Result<std::vector<FileInfo>> list_remote_files(const std::string& url) {
  const RetryPolicy retry;
  if (is_s3_url(url)) return list_s3_files(url, retry);
  ASSIGN_OR_RETURN(const FileInfo file, describe_remote_file(url, retry));
  return std::vector{file};
}

Result<std::vector<FileInfo>> list_s3_prefix(const std::string& prefix, const RetryPolicy& retry) {
  std::vector<FileInfo> files;
  std::string continuation_token;
  do {
    ASSIGN_OR_RETURN(const S3ListPage page, fetch_list_page(prefix, continuation_token, retry));
    files.insert(files.end(), page.files.begin(), page.files.end());
    continuation_token = page.continuation_token;
  } while (!continuation_token.empty());
  std::ranges::sort(files, {}, &FileInfo::location);
  return files;
}

// Uses GET, because a presigned URL does not permit HEAD.
Result<FileInfo> describe_remote_file(const std::string& url, const RetryPolicy& retry) {
  char first_byte[1] = {};
  ASSIGN_OR_RETURN(const HttpResponse response,
                   RangeClient(url, retry).fetch_range(0, first_byte, ""));
  // Without a declared length, a body may be empty because the connection has broken.
  const bool has_length =
      response.headers.contains("content-length") || response.headers.contains("transfer-encoding");
  const bool is_empty = response.status_code == 416 ||
                        (response.status_code == 200 && response.body.empty() && has_length);
  const std::optional<uint64_t> size = is_empty ? 0 : get_file_size(response);
  if (!size || (!is_empty && response.status_code != 206)) {
    return make_object_error(url, response, retry);
  }
  return FileInfo{url, *size, get_version(response)};
}

Result<std::string> read_remote_file(const std::string& url, const RetryPolicy& retry) {
  std::string contents(kMaxSingleReadSize, '\0');
  ASSIGN_OR_RETURN(const HttpResponse response,
                   RangeClient(url, retry).fetch_range(0, contents, ""));
  if (response.status_code / 100 != 2 && response.status_code != 416) {
    return make_object_error(url, response, retry);
  }
  const size_t size = response.destination_size;
  if (response.status_code == 206 && size > 0 && response.body.empty() &&
      response.get_header("content-range") == fmt::format("bytes 0-{}/{}", size - 1, size)) {
    return contents.substr(0, size);
  }
  ASSIGN_OR_RETURN(const FileInfo file, describe_remote_file(url, retry));
  contents.resize(file.byte_count);
  RETURN_IF_ERROR(open_remote_file(file, retry)->read_at(0, contents));
  return contents;
}

std::unique_ptr<ByteSource> open_remote_file(const FileInfo& file, const RetryPolicy& retry) {
  return std::make_unique<RemoteSource>(file, retry);
}

Result<std::chrono::duration<double>> read_remote_range(const FileInfo& file,
                                                        const RetryPolicy& retry, uint64_t offset,
                                                        std::span<char> bytes) {
  RemoteSource source(file, retry);
  RETURN_IF_ERROR(source.read_at(offset, bytes));
  return source.get_body_time();
}

}  // namespace spotps::object_store
