// The C++ worker of pull_push.py.
// Usage: pull_push_worker KEY_FILE KEYS_PER_UNIT PIPELINE_DEPTH [FIRST_GRADIENT]

#include <iostream>

#include "base/file_system.h"
#include "pull_push_loop.h"

namespace spotps {
namespace {

Status run_worker(const std::string& key_path, size_t key_count, uint32_t pipeline_depth,
                  float first_gradient) {
  ASSIGN_OR_RETURN(const auto file,
                   base::get_posix_file_system().open_file(key_path, base::OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
  const auto read_keys = [&](int64_t /*clock*/, uint64_t unit_index, std::span<uint64_t> keys) {
    return file->read_at(unit_index * keys.size_bytes() % file_bytes, std::as_writable_bytes(keys));
  };
  return run_pull_push_worker(key_count, read_keys, pipeline_depth, {}, first_gradient);
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  SPOTPS_CHECK(argc == 4 || argc == 5);
  const spotps::Status status = spotps::run_worker(
      argv[1], std::stoul(argv[2]), std::stoul(argv[3]), argc == 5 ? std::stof(argv[4]) : 1);
  if (status.ok()) return 0;
  std::cerr << status.message() << '\n';
  return 1;
}
