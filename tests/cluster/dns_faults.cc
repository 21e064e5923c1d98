// A library for LD_PRELOAD that resolves the name "ADDRESS.test" to the IP address ADDRESS, without
// a query. While $DNS_FAULT_DIRECTORY has a file of that name, the lookup blocks. In programs
// other than etcd, it takes $DNS_DELAY_MS, and $DNS_FIRST_ADDRESS precedes ADDRESS.
// In etcd, it takes $DNS_ETCD_DELAY_MS, and fails while that directory has the file "etcd-failure".
// Connections to $REDIRECTED_ADDRESS, an IPv4 HOST:PORT, go to PORT + 100.

#include <arpa/inet.h>
#include <dlfcn.h>
#include <netdb.h>
#include <sys/syscall.h>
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
  const bool is_etcd = std::string_view(program_invocation_short_name) == "etcd";
  if (is_etcd && exists(std::filesystem::path(directory) / "etcd-failure")) return EAI_AGAIN;
  const int error = resolve(host.stem().c_str(), service, hints, results);
  if (error != 0) return error;
  if (const char* delay_ms = std::getenv(is_etcd ? "DNS_ETCD_DELAY_MS" : "DNS_DELAY_MS")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(delay_ms)));
  }
  if (is_etcd) return 0;
  const char* first_address = std::getenv("DNS_FIRST_ADDRESS");
  addrinfo* first = nullptr;
  if (first_address != nullptr && resolve(first_address, service, hints, &first) == 0) {
    addrinfo* last = first;
    while (last->ai_next != nullptr) last = last->ai_next;
    last->ai_next = std::exchange(*results, first);
  }
  return 0;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int connect(int descriptor, const sockaddr* address, socklen_t address_size) {
  constexpr uint16_t kPortOffset = 100;
  sockaddr_in target{};
  const char* redirected_address = std::getenv("REDIRECTED_ADDRESS");
  if (redirected_address != nullptr && address->sa_family == AF_INET) {
    target = *reinterpret_cast<const sockaddr_in*>(address);
    const uint16_t port = ntohs(target.sin_port);
    if (inet_ntoa(target.sin_addr) + (":" + std::to_string(port)) == redirected_address) {
      target.sin_port = htons(port + kPortOffset);
      address = reinterpret_cast<const sockaddr*>(&target);
    }
  }
  return static_cast<int>(syscall(SYS_connect, descriptor, address, address_size));
}
