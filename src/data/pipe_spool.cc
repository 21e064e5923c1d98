#include "data/pipe_spool.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/environment.h"
#include "object_store/output_file.h"

namespace spotps::data {
namespace {

std::string get_descriptor_path(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

Status copy_stream(const std::string& location, const std::string& output_path) {
  // A socket cannot be opened by its path.
  const bool is_standard_input = location == "/dev/stdin";
  const int input =
      is_standard_input ? ::dup(STDIN_FILENO) : ::open(location.c_str(), O_RDONLY | O_CLOEXEC);
  if (input < 0) return make_errno_error("open", location);
  const absl::Cleanup close_input = [input] { ::close(input); };
  ASSIGN_OR_RETURN(const auto output, object_store::OutputFile::create(output_path));
  std::string buffer(1 << 16, '\0');
  for (ssize_t size = 0; (size = ::read(input, buffer.data(), buffer.size())) != 0;) {
    if (size < 0 && errno != EINTR) return make_errno_error("read", location);
    if (size < 0) continue;
    const Status status = output->append(std::string_view(buffer).substr(0, size));
    if (!status.ok()) return make_error(status.code(), "copying to $TMPDIR: {}", status.message());
  }
  return output->commit();
}

}  // namespace

PipeSpool::~PipeSpool() {
  for (const SpoolFile& file : files_) ::close(file.descriptor);
}

Status PipeSpool::replace_pipes(std::vector<std::string>& locations) {
  for (std::string& location : locations) {
    if (location == "-") location = "/dev/stdin";
    if (std::error_code error; !std::filesystem::is_other(location, error)) continue;
    std::string path = base::get_environment_value({"TMPDIR"}, "/tmp") + "/spotps-pipe-XXXXXX";
    const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor < 0) return make_errno_error("create", path);
    ::unlink(path.c_str());
    files_.push_back({descriptor, location});
    RETURN_IF_ERROR(copy_stream(location, get_descriptor_path(descriptor)));
    location = get_descriptor_path(descriptor);
  }
  return {};
}

Status PipeSpool::restore_locations(const Status& status) const {
  std::vector<std::pair<std::string, std::string>> replacements;
  replacements.reserve(files_.size());
  for (const SpoolFile& file : files_) {
    replacements.emplace_back(get_descriptor_path(file.descriptor), file.location);
  }
  return {status.code(), absl::StrReplaceAll(status.message(), replacements)};
}

}  // namespace spotps::data
