#include "object_store/local_directory.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/file_system.h"
#include "base/random.h"

namespace spotps::object_store {
namespace {

// All but the unaligned header and tail bypass the page cache, whose allocation takes more CPU time
// than the rest of an export.
class LocalWriter final : public FileWriter {
 public:
  LocalWriter(std::string path, std::unique_ptr<base::File> file)
      : path_(std::move(path)), file_(std::move(file)) {}

  ~LocalWriter() override {
    if (file_) ::unlink(path_.c_str());
  }

  Status append_bytes(std::string_view bytes) override {
    while (!bytes.empty()) {
      if (buffered_size_ == buffer_.size()) RETURN_IF_ERROR(write_full_buffer());
      const size_t size = bytes.copy(reinterpret_cast<char*>(buffer_.data()) + buffered_size_,
                                     buffer_.size() - buffered_size_);
      buffered_size_ += size;
      bytes.remove_prefix(size);
    }
    return {};
  }

  Status finish_file(std::string_view header) override {
    RETURN_IF_ERROR(file_->write_at(written_size_, buffer_.span().first(buffered_size_)));
    RETURN_IF_ERROR(file_->write_at(0, std::as_bytes(std::span(header))));
    RETURN_IF_ERROR(file_->sync());
    file_.reset();
    return {};
  }

 private:
  Status write_full_buffer() {
    if (!direct_file_) {
      ASSIGN_OR_RETURN(direct_file_,
                       base::get_posix_file_system().open_file(path_, base::OpenMode::kUpdate));
      direct_file_->bypass_page_cache();
    }
    RETURN_IF_ERROR(direct_file_->write_at(written_size_, buffer_.span()));
    written_size_ += std::exchange(buffered_size_, 0);
    return {};
  }

  const std::string path_;
  std::unique_ptr<base::File> file_;
  std::unique_ptr<base::File> direct_file_;
  // Small pages halve the rate of direct I/O.
  base::AlignedBuffer buffer_ = base::AlignedBuffer::map_huge_page();
  size_t buffered_size_ = 0;
  uint64_t written_size_ = 0;
};

class LocalDirectory final : public Directory {
 public:
  using Directory::Directory;

  Result<std::unique_ptr<FileWriter>> create_file(const std::string& name) override {
    ASSIGN_OR_RETURN(auto file, files_.open_file(locate_file(name), base::OpenMode::kCreate));
    return std::make_unique<LocalWriter>(locate_file(name), std::move(file));
  }

  Status write_file(const std::string& name, std::string_view contents) override {
    return files_.write_file_atomically(locate_file(name), contents);
  }

  Status write_file_if_absent(const std::string& name, std::string_view contents) override {
    const std::string path = locate_file(name);
    const std::string temporary_path = fmt::format("{}.{:x}", path, base::generate_system_random());
    const absl::Cleanup remove_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
    RETURN_IF_ERROR(files_.write_file_atomically(temporary_path, contents));
    if (::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST) {
      return make_errno_error("create", path);
    }
    return files_.sync_directory(locate_file(""));
  }

  Result<uint64_t> get_file_size(const std::string& name) override {
    ASSIGN_OR_RETURN(const auto file, files_.open_file(locate_file(name), base::OpenMode::kRead));
    return file->get_size();
  }

  Status read_range(const std::string& name, uint64_t file_size, uint64_t offset,
                    std::span<std::byte> bytes) override {
    ASSIGN_OR_RETURN(const auto file, files_.open_file(locate_file(name), base::OpenMode::kRead));
    ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    RETURN_IF_ERROR(compare_sizes(name, size, file_size));
    return file->read_at(offset, bytes);
  }

  Result<std::vector<std::string>> list_names() override {
    return files_.list_directory(locate_file(""));
  }

  Status remove_file(const std::string& name) override {
    return files_.remove_path(locate_file(name));
  }

 private:
  base::FileSystem& files_ = base::get_posix_file_system();
};

}  // namespace

std::unique_ptr<Directory> make_local_directory(const std::string& path) {
  return std::make_unique<LocalDirectory>(path);
}

}  // namespace spotps::object_store
