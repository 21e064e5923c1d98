#include "base/private_mapping.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "base/environment.h"

namespace spotps::base {
namespace {

Result<std::shared_ptr<std::byte>> map_bytes(uint64_t byte_count, int flags, int descriptor) {
  void* const address = ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, flags, descriptor, 0);
  if (address == MAP_FAILED) return make_errno_error("map", fmt::format("{} bytes", byte_count));
  // Without transparent huge pages this fails, and the memory is merely slower.
  if (descriptor < 0) ::madvise(address, byte_count, MADV_HUGEPAGE);
  return std::shared_ptr<std::byte>(static_cast<std::byte*>(address),
                                    [byte_count](std::byte* data) { ::munmap(data, byte_count); });
}

}  // namespace

Result<std::shared_ptr<std::byte>> make_private_mapping(uint64_t byte_count,
                                                        uint64_t max_memory_bytes) {
  if (byte_count == 0) return std::shared_ptr<std::byte>();
  if (byte_count <= max_memory_bytes) return map_bytes(byte_count, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  // Not /tmp, which is often in memory.
  const std::string directory = get_environment_value({"TMPDIR"}, "/var/tmp");
  const std::string description = fmt::format("{} bytes in {} ($TMPDIR)", byte_count, directory);
  std::string path = directory + "/spotps-XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("allocate", description);
  const absl::Cleanup close_descriptor = [descriptor] { ::close(descriptor); };
  ::unlink(path.c_str());
  // On a full disk, a write to an unallocated page would raise SIGBUS.
  errno = ::posix_fallocate(descriptor, 0, static_cast<off_t>(byte_count));
  if (errno != 0) return make_errno_error("allocate", description);
  return map_bytes(byte_count, MAP_SHARED, descriptor);
}

}  // namespace spotps::base
