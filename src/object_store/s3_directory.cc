#include "object_store/s3_directory.h"

#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <future>
#include <mutex>
#include <pugixml.hpp>
#include <sstream>

#include "base/random.h"
#include "object_store/process_local.h"
#include "object_store/remote_files.h"
#include "object_store/s3_requests.h"

namespace spotps::object_store {
namespace {

// S3 requires at least 5 MiB.
constexpr size_t kUploadPartBytes = kMaxWriterBufferBytes / 2;
constexpr uint64_t kMaxPartCount = 10'000;  // The limit of S3.

// Sends the requests that modify one object.
class S3Object {
 public:
  S3Object(std::string url, RetryPolicy retry) : url_(std::move(url)), retry_(std::move(retry)) {}

  // query is in canonical form. request.headers has the conditions of the write, if any.
  Result<HttpResponse> send_request(HttpRequest request, std::string query = "",
                                    S3Dialect dialect = S3Dialect::kAmazon) const {
    const bool is_deletion = request.method == "DELETE";
    const bool has_condition = !request.headers.empty();
    if (!is_deletion) request.headers.emplace_back("Content-Type: application/octet-stream");
    request.retry = retry_;
    Result<HttpResponse> response =
        send_s3_request({parse_s3_url(url_), std::move(query), dialect}, std::move(request));
    if (response.ok() && response->status_code / 100 == 2) return response;
    const Status error = response.ok() ? make_s3_error(*response) : response.status();
    // Cloud Storage also answers 412 to a write that violates a constraint of the organization.
    const bool is_condition_false = has_condition && response.ok() && response->status_code == 412;
    return make_error(is_condition_false ? ErrorCode::kFailedPrecondition : error.code(),
                      "cannot {} {}: {}", is_deletion ? "delete" : "write", url_, error.message());
  }

  // Returns whether the store has refused the write because the object exists.
  Result<bool> put_if_absent(std::string_view contents, S3Dialect dialect) const {
    const char* condition =
        dialect == S3Dialect::kAmazon ? "If-None-Match: *" : "x-goog-if-generation-match: 0";
    const Status status =
        send_request({.method = "PUT", .headers = {condition}, .body = contents}, "", dialect)
            .status();
    if (status.code() != ErrorCode::kFailedPrecondition) RETURN_IF_ERROR(status);
    return !status.ok();
  }

  const std::string& get_url() const { return url_; }
  const std::stop_token& get_stop_token() const { return retry_.stop_token; }

 private:
  const std::string url_;
  const RetryPolicy retry_;
};

// The bytes of one part. Unlike heap memory, the mapping is never copied to grow and returns to the
// system at once, and a failure to allocate it is an error, not an abort.
class PartBuffer {
 public:
  // Moves as many bytes as fit from the front of bytes.
  Status consume_bytes(std::string_view& bytes) {
    if (!data_) {
      void* address = ::mmap(nullptr, kUploadPartBytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (address == MAP_FAILED) return make_errno_error("allocate", "an upload buffer");
      data_.reset(static_cast<char*>(address));
    }
    const size_t copied_size = bytes.copy(data_.get() + size_, kUploadPartBytes - size_);
    size_ += copied_size;
    bytes.remove_prefix(copied_size);
    return {};
  }

  void overwrite_prefix(std::string_view prefix) { prefix.copy(data_.get(), size_); }
  void clear() { size_ = 0; }
  bool is_full() const { return size_ == kUploadPartBytes; }
  std::string_view get_bytes() const { return {data_.get(), size_}; }

 private:
  struct Unmapper {
    void operator()(char* data) const { ::munmap(data, kUploadPartBytes); }
  };

  std::unique_ptr<char, Unmapper> data_;
  size_t size_ = 0;
};

// Keeps the first part in memory until the header is known. A file of one part takes one request.
class S3Writer final : public FileWriter {
 public:
  S3Writer(Directory& directory, const std::string& name, const RetryPolicy& retry)
      : directory_(directory), name_(name), object_(directory.locate_file(name), retry) {}

  ~S3Writer() override { delete_upload(object_.get_stop_token()); }

  void abort_upload() override { delete_upload({}); }

  void set_request_count(size_t request_count) override { request_count_ = request_count; }

  Status append_bytes(std::string_view bytes) override {
    size_ += bytes.size();
    if (size_ > kMaxPartCount * kUploadPartBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot write {}: it needs over {} parts of {} MiB; use more --shards for "
                        "a model, or divide --data among several commands",
                        object_.get_url(), kMaxPartCount, kUploadPartBytes >> 20);
    }
    while (!bytes.empty()) {
      if (last_part_.is_full()) RETURN_IF_ERROR(upload_last_part());
      RETURN_IF_ERROR((first_part_.is_full() ? last_part_ : first_part_).consume_bytes(bytes));
    }
    return {};
  }

  Status finish_file(std::string_view header) override {
    first_part_.overwrite_prefix(header);
    if (last_part_.get_bytes().empty()) {
      return object_.send_request({.method = "PUT", .body = first_part_.get_bytes()}).status();
    }
    RETURN_IF_ERROR(upload_last_part());
    ASSIGN_OR_RETURN(part_tags_[0], upload_part(0, first_part_.get_bytes()));
    while (!uploads_.empty()) RETURN_IF_ERROR(finish_oldest_upload());
    const Status status = complete_upload();
    // If the response to the first try was lost, the upload no longer exists, but the object does.
    if (status.code() != ErrorCode::kNotFound || !directory_.check_file_size(name_, size_).ok()) {
      RETURN_IF_ERROR(status);
    }
    upload_id_.clear();
    return {};
  }

 private:
  struct PartUpload {
    PartBuffer buffer;
    std::future<Result<std::string>> tag;  // Its destructor ends the use of buffer.
  };

  void delete_upload(const std::stop_token& stop_token) {
    uploads_.clear();  // Waits for the requests.
    if (upload_id_.empty() || stop_token.stop_requested()) return;
    const S3Object object(object_.get_url(), {std::chrono::seconds(0), stop_token});
    static_cast<void>(
        object.send_request({.method = "DELETE"}, "?uploadId=" + std::exchange(upload_id_, "")));
  }

  Status start_upload() {
    ASSIGN_OR_RETURN(const HttpResponse response,
                     object_.send_request({.method = "POST", .expects_xml = true}, "?uploads="));
    pugi::xml_document document;
    document.load_string(response.body.c_str());
    upload_id_ = encode_uri(document.document_element().child_value("UploadId"));
    if (!upload_id_.empty()) return {};
    return make_error(ErrorCode::kIoError, "cannot write {}: the response has no UploadId",
                      object_.get_url());
  }

  Status upload_last_part() {
    if (upload_id_.empty()) RETURN_IF_ERROR(start_upload());
    auto tag = std::async(request_count_ > 1 ? std::launch::async : std::launch::deferred,
                          &S3Writer::upload_part, this, part_tags_.size() + uploads_.size(),
                          last_part_.get_bytes());
    uploads_.push_back({std::exchange(last_part_, {}), std::move(tag)});
    return uploads_.size() < request_count_ ? Status() : finish_oldest_upload();
  }

  // Requires an empty last_part_, which gets the upload's memory.
  Status finish_oldest_upload() {
    PartUpload upload = std::move(uploads_.front());
    uploads_.pop_front();
    ASSIGN_OR_RETURN(std::string tag, upload.tag.get());
    part_tags_.push_back(std::move(tag));
    last_part_ = std::move(upload.buffer);
    last_part_.clear();
    return {};
  }

  // Returns the part's ETag.
  Result<std::string> upload_part(size_t index, std::string_view bytes) const {
    const std::string query = fmt::format("?partNumber={}&uploadId={}", index + 1, upload_id_);
    ASSIGN_OR_RETURN(const HttpResponse response,
                     object_.send_request({.method = "PUT", .body = bytes}, query));
    return std::string(response.get_header("etag"));
  }

  Status complete_upload() const {
    pugi::xml_document document;
    pugi::xml_node root = document.append_child("CompleteMultipartUpload");
    for (size_t index = 0; index < part_tags_.size(); ++index) {
      pugi::xml_node part = root.append_child("Part");
      part.append_child("PartNumber").text() = index + 1;
      part.append_child("ETag").text() = part_tags_[index].c_str();
    }
    std::ostringstream body;
    document.save(body, "", pugi::format_raw);
    const HttpRequest request{.method = "POST",
                              .body = body.view(),
                              .max_body_size = 1 << 20,  // White space precedes the result.
                              .stall_timeout = std::chrono::minutes(1),
                              .is_long_running = true,
                              .expects_xml = true};
    return object_.send_request(request, "?uploadId=" + upload_id_).status();
  }

  Directory& directory_;
  const std::string name_;
  const S3Object object_;
  uint64_t size_ = 0;
  PartBuffer first_part_;
  PartBuffer last_part_;
  std::string upload_id_;  // Percent-encoded; empty unless a multipart upload is in progress.
  std::vector<std::string> part_tags_ = {""};
  size_t request_count_ = 1;
  std::deque<PartUpload> uploads_;  // Of the parts that follow those of part_tags_.
};

// Returns whether the store refuses to replace the object.
Result<bool> probe_condition(const S3Object& object, S3Dialect dialect) {
  ASSIGN_OR_RETURN(const bool is_refused, object.put_if_absent("", dialect));
  // The object is new, so a retry has met the first try's, or the store refuses every write.
  if (is_refused) RETURN_IF_ERROR(object.send_request({.method = "PUT"}).status());
  return object.put_if_absent("", dialect);
}

// Returns the dialect whose condition the store enforces. A store may ignore one without an error.
Result<S3Dialect> probe_conditional_writes(const S3Object& object) {
  Status denial;
  for (const S3Dialect dialect : {S3Dialect::kAmazon, S3Dialect::kGoogle}) {
    const Result<bool> is_enforced = probe_condition(object, dialect);
    if (is_enforced.ok() && *is_enforced) return dialect;
    const ErrorCode code = is_enforced.status().code();
    if (code == ErrorCode::kUnavailable || code == ErrorCode::kAborted) return is_enforced.status();
    // Every store but Google's denies a request that is signed in that dialect.
    if (code == ErrorCode::kPermissionDenied && dialect == S3Dialect::kAmazon) {
      denial = is_enforced.status();
    }
  }
  RETURN_IF_ERROR(denial);
  // The conditions are the cause only if an unconditional write succeeds.
  RETURN_IF_ERROR(object.send_request({.method = "PUT"}).status());
  return make_error(ErrorCode::kFailedPrecondition,
                    "the store of bucket {} enforces neither If-None-Match nor "
                    "x-goog-if-generation-match on writes, so one job could replace another's "
                    "model. Use a store with conditional writes, or a local --output and copy it",
                    parse_s3_url(object.get_url()).bucket);
}

struct ConditionDialects {
  std::mutex mutex;
  std::map<std::string, S3Dialect> dialects_by_bucket;
};

class S3Directory final : public Directory {
 public:
  S3Directory(const std::string& url, RetryPolicy retry)
      : Directory(url), retry_(std::move(retry)) {}

  Result<std::unique_ptr<FileWriter>> create_file(const std::string& name) override {
    return std::make_unique<S3Writer>(*this, name, retry_);
  }

  Status write_file(const std::string& name, std::string_view contents) override {
    const S3Object object(locate_file(name), retry_);
    return object.send_request({.method = "PUT", .body = contents}).status();
  }

  Status write_file_if_absent(const std::string& name, std::string_view contents) override {
    ASSIGN_OR_RETURN(const S3Dialect dialect, find_condition_dialect());
    return S3Object(locate_file(name), retry_).put_if_absent(contents, dialect).status();
  }

  Result<uint64_t> get_file_size(const std::string& name) override {
    ASSIGN_OR_RETURN(const FileInfo file, describe_remote_file(locate_file(name), retry_));
    return file.byte_count;
  }

  Status read_range(const std::string& name, uint64_t file_size, uint64_t offset,
                    std::span<std::byte> bytes) override {
    Status status = open_remote_file({locate_file(name), file_size}, retry_)
                        ->read_at(offset, {reinterpret_cast<char*>(bytes.data()), bytes.size()});
    if (status.code() == ErrorCode::kFailedPrecondition) {
      RETURN_IF_ERROR(check_file_size(name, file_size));
    }
    return status;
  }

  Result<std::vector<std::string>> list_names() override {
    const std::string prefix = locate_file("");
    ASSIGN_OR_RETURN(const std::vector<FileInfo> files, list_s3_prefix(prefix, retry_));
    std::vector<std::string> names;
    for (const FileInfo& file : files) {
      std::string name = file.location.substr(std::min(prefix.size(), file.location.size()));
      if (!name.empty() && name.find('/') == std::string::npos) names.push_back(std::move(name));
    }
    return names;
  }

  Status remove_file(const std::string& name) override {
    const S3Object object(locate_file(name), retry_);
    const Status status = object.send_request({.method = "DELETE"}).status();
    return status.code() == ErrorCode::kNotFound ? Status() : status;
  }

 private:
  Result<std::string> read_unchanged_file(const std::string& name) override {
    return read_remote_file(locate_file(name), retry_);
  }

  // Probes each bucket once in a process.
  Result<S3Dialect> find_condition_dialect() {
    // Another job's probe must not delete this one's object.
    const std::string name = fmt::format(".write-check-{:016x}", base::generate_system_random());
    const S3Object object(locate_file(name), retry_);
    const std::string bucket = parse_s3_url(object.get_url()).bucket;
    auto& [mutex, dialects] = get_process_local<ConditionDialects>();
    const std::lock_guard lock(mutex);
    if (dialects.contains(bucket)) return dialects[bucket];
    Result<S3Dialect> dialect = probe_conditional_writes(object);
    if (dialect.ok()) dialects[bucket] = *dialect;
    // The permission to delete is optional.
    if (dialect.status().code() != ErrorCode::kUnavailable) static_cast<void>(remove_file(name));
    return dialect;
  }

  const RetryPolicy retry_;
};

}  // namespace

std::unique_ptr<Directory> make_s3_directory(const std::string& url, const RetryPolicy& retry) {
  return std::make_unique<S3Directory>(url, retry);
}

Status replace_s3_object(const std::string& url, const std::string& version,
                         std::string_view contents, const RetryPolicy& retry) {
  const S3Object object(url, retry);
  Status status =
      object.send_request({.method = "PUT", .headers = {"If-Match: " + version}, .body = contents})
          .status();
  switch (status.code()) {
    case ErrorCode::kOk:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kNotFound:
      return {};
    case ErrorCode::kUnavailable:
    case ErrorCode::kAborted:
    case ErrorCode::kPermissionDenied:
      return status;
    default:
      return object.send_request({.method = "PUT", .body = contents}).status();
  }
}

}  // namespace spotps::object_store
