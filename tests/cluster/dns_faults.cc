// A library for LD_PRELOAD that resolves the name "ADDRESS.test" to the IP address ADDRESS, without
// a query. While $DNS_FAULT_DIRECTORY has a file of that name, the lookup blocks.

#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  static const auto resolve =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const char* directory = std::getenv("DNS_FAULT_DIRECTORY");
  const std::filesystem::path host = name == nullptr ? "" : name;
  if (directory == nullptr || host.extension() != ".test")
    return resolve(name, service, hints, results);
  constexpr useconds_t kPollIntervalMicroseconds = 10'000;
  while (exists(directory / host)) usleep(kPollIntervalMicroseconds);
  return resolve(host.stem().c_str(), service, hints, results);
}
