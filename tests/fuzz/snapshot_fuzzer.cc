// Changes the files of a snapshot, and restores it.

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>

#include "unit/submit/snapshot_properties.h"

namespace {

struct TemporaryDirectory {
  TemporaryDirectory() { std::filesystem::create_directories(path); }
  ~TemporaryDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path, error);
  }

  const std::string path =
      std::filesystem::temp_directory_path() / fmt::format("spotps-snapshot-{}", ::getpid());
};

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  static const TemporaryDirectory kDirectory;
  static spotps::submit::ExampleSnapshot snapshot(kDirectory.path);
  snapshot.check_mutation({data, size});
  return 0;
}
