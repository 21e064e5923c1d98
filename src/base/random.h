#pragma once

#include <cstdint>
#include <random>

namespace spotps::base {

// Returns 64 bits from the operating system. Code that runs in the simulation must use
// Executor::generate_random instead.
inline uint64_t generate_system_random() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace spotps::base
