#include "object_store/s3_directory.h"

#include <algorithm>
#include <pugixml.hpp>
#include <sstream>

#include "base/aligned_buffer.h"
#include "object_store/remote_files.h"
#include "object_store/s3_requests.h"

namespace spotps::object_store {
namespace {

// S3 requires at least 5 MiB, and allows 10,000 parts.
constexpr size_t kUploadPartBytes = 16 << 20;
constexpr size_t kDownloadRangeBytes = 16 << 20;

// Sends the requests that modify one object.
class S3Object {
 public:
  S3Object(std::string url, RetryPolicy retry) : url_(std::move(url)), retry_(std::move(retry)) {}

  // query is in canonical form.
  HttpRequest make_request(std::string method, std::string_view query = "",
                           std::string_view body = "") const {
    HttpRequest request{.method = std::move(method),
                        .url = resolve_s3_url(url_).append(query),
                        .body = body,
                        .retry = retry_};
    if (request.method != "DELETE") request.headers = {"Content-Type: application/octet-stream"};
    return request;
  }

  // Status 412, the answer to a conditional request for an existing object, counts as success.
  Result<HttpResponse> send_request(const HttpRequest& request) const {
    Result<HttpResponse> response = send_s3_request(request);
    if (response.ok() && (response->status_code / 100 == 2 || response->status_code == 412)) {
      return response;
    }
    const Status error = response.ok() ? make_s3_error(*response) : response.status();
    return make_error(error.code(), "cannot {} {}: {}",
                      request.method == "DELETE" ? "delete" : "write", url_, error.message());
  }

  const std::string& get_url() const { return url_; }

 private:
  const std::string url_;
  const RetryPolicy retry_;
};

// Keeps the first part in memory until the header is known. A file of one part takes one request.
class S3Writer final : public FileWriter {
 public:
  S3Writer(Directory& directory, const std::string& name, const RetryPolicy& retry)
      : directory_(directory), name_(name), object_(directory.locate_file(name), retry) {}

  ~S3Writer() override {
    if (upload_id_.empty()) return;
    HttpRequest request = object_.make_request("DELETE", "?uploadId=" + upload_id_);
    if (request.retry.stop_token.stop_requested()) return;
    request.retry.timeout = {};
    static_cast<void>(object_.send_request(request));
  }

  Status append_bytes(std::string_view bytes) override {
    size_ += bytes.size();
    while (!bytes.empty()) {
      if (last_part_.size() == kUploadPartBytes) RETURN_IF_ERROR(upload_last_part());
      std::string& part = first_part_.size() < kUploadPartBytes ? first_part_ : last_part_;
      const std::string_view prefix = bytes.substr(0, kUploadPartBytes - part.size());
      part += prefix;
      bytes.remove_prefix(prefix.size());
    }
    return {};
  }

  Status finish_file(std::string_view header) override {
    first_part_.replace(0, header.size(), header);
    if (last_part_.empty()) {
      return object_.send_request(object_.make_request("PUT", "", first_part_)).status();
    }
    RETURN_IF_ERROR(upload_last_part());
    RETURN_IF_ERROR(upload_part(0, first_part_));
    const Status status = complete_upload();
    // If the response to the first try was lost, the upload no longer exists, but the object does.
    if (status.code() != ErrorCode::kNotFound || !directory_.check_file_size(name_, size_).ok()) {
      RETURN_IF_ERROR(status);
    }
    upload_id_.clear();
    return {};
  }

 private:
  Status start_upload() {
    ASSIGN_OR_RETURN(const HttpResponse response,
                     object_.send_request(object_.make_request("POST", "?uploads=")));
    pugi::xml_document document;
    document.load_string(response.body.c_str());
    upload_id_ = encode_uri(document.document_element().child_value("UploadId"));
    if (!upload_id_.empty()) return {};
    return make_error(ErrorCode::kIoError, "cannot write {}: the response has no UploadId",
                      object_.get_url());
  }

  Status upload_last_part() {
    if (upload_id_.empty()) RETURN_IF_ERROR(start_upload());
    part_tags_.emplace_back();
    RETURN_IF_ERROR(upload_part(part_tags_.size() - 1, last_part_));
    last_part_.clear();
    return {};
  }

  Status upload_part(size_t index, std::string_view bytes) {
    const std::string query = fmt::format("?partNumber={}&uploadId={}", index + 1, upload_id_);
    ASSIGN_OR_RETURN(const HttpResponse response,
                     object_.send_request(object_.make_request("PUT", query, bytes)));
    part_tags_[index] = response.get_header("etag");
    return {};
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
    return object_.send_request(object_.make_request("POST", "?uploadId=" + upload_id_, body.str()))
        .status();
  }

  Directory& directory_;
  const std::string name_;
  const S3Object object_;
  uint64_t size_ = 0;
  std::string first_part_;
  std::string last_part_;
  std::string upload_id_;  // Percent-encoded; empty unless a multipart upload is in progress.
  std::vector<std::string> part_tags_ = {""};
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
    return object.send_request(object.make_request("PUT", "", contents)).status();
  }

  Status write_file_if_absent(const std::string& name, std::string_view contents) override {
    const S3Object object(locate_file(name), retry_);
    HttpRequest request = object.make_request("PUT", "", contents);
    request.headers.emplace_back("If-None-Match: *");
    return object.send_request(request).status();
  }

  Result<uint64_t> get_file_size(const std::string& name) override {
    ASSIGN_OR_RETURN(const FileInfo file, describe_remote_file(locate_file(name), retry_));
    return file.byte_count;
  }

  Result<std::shared_ptr<const std::byte>> map_file(const std::string& name,
                                                    uint64_t byte_count) override {
    ASSIGN_OR_RETURN(const FileInfo file, describe_remote_file(locate_file(name), retry_));
    RETURN_IF_ERROR(compare_sizes(name, file.byte_count, byte_count));
    const auto buffer =
        std::make_shared<base::AlignedBuffer>(base::allocate_for_random_access(byte_count));
    const std::span bytes(reinterpret_cast<char*>(buffer->data()), byte_count);
    const std::unique_ptr<ByteSource> source = open_remote_file(file, retry_);
    for (uint64_t offset = 0; offset < byte_count; offset += kDownloadRangeBytes) {
      RETURN_IF_ERROR(source->read_at(
          offset, bytes.subspan(offset, std::min(kDownloadRangeBytes, byte_count - offset))));
    }
    return std::shared_ptr<const std::byte>(buffer, buffer->data());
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
    const Status status = object.send_request(object.make_request("DELETE")).status();
    return status.code() == ErrorCode::kNotFound ? Status() : status;
  }

 private:
  const RetryPolicy retry_;
};

}  // namespace

std::unique_ptr<Directory> make_s3_directory(const std::string& url, const RetryPolicy& retry) {
  return std::make_unique<S3Directory>(url, retry);
}

}  // namespace spotps::object_store
