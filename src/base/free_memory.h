#pragma once

#include <cstdint>
#include <string>

namespace spotps::base {

// Returns how many more bytes this process can allocate and use: the least that the machine, each
// of its control groups (version 1 or 2), RLIMIT_AS and RLIMIT_DATA allow. The page cache counts as
// free, and swap space does not. root_directory contains proc/ and sys/.
uint64_t measure_free_memory(const std::string& root_directory = "");

// As measure_free_memory, without the two limits that each process has for itself.
uint64_t measure_shared_free_memory(const std::string& root_directory = "");

// Returns whether RLIMIT_AS or RLIMIT_DATA is set. Both count the heap's free blocks too.
bool has_address_space_limit();

}  // namespace spotps::base
