// A library for LD_PRELOAD that resolves the name "ADDRESS.test" to the IP address ADDRESS, without
// a query. While $DNS_FAULT_DIRECTORY has a file of that name, the lookup blocks. In programs
// other than etcd, it takes $DNS_DELAY_MS, and $DNS_FIRST_ADDRESS precedes ADDRESS.

#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <thread>
#include <utility>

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
  const int error = resolve(host.stem().c_str(), service, hints, results);
  if (error != 0 || std::string_view(program_invocation_short_name) == "etcd") return error;
  if (const char* delay_ms = std::getenv("DNS_DELAY_MS")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(delay_ms)));
  }
  const char* first_address = std::getenv("DNS_FIRST_ADDRESS");
  addrinfo* first = nullptr;
  if (first_address != nullptr && resolve(first_address, service, hints, &first) == 0) {
    addrinfo* last = first;
    while (last->ai_next != nullptr) last = last->ai_next;
    last->ai_next = std::exchange(*results, first);
  }
  return 0;
}
