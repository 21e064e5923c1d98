#pragma once

#include <string_view>

// Properties that hold for any bytes. Each function aborts on a violation. The seeded tests and
// the libFuzzer target share them.
namespace spotps::data {

// Every parser yields well-formed batches that survive the block codec, and the vectorized Criteo
// parser agrees with the general one.
void check_text_properties(std::string_view text);

// The block decoder rejects payload or yields a well-formed batch.
void check_block_properties(std::string_view payload);

}  // namespace spotps::data
