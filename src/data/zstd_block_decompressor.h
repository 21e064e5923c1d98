#pragma once

#include <memory>

#include "data/decompressor.h"

namespace spotps::data {

// Returns a zstd decompressor whose saved states lie inside a frame, unless its window exceeds
// 8 MiB. Such a state has about a compressed window. See journal/slow-links.md.
std::unique_ptr<Decompressor> make_zstd_block_decompressor();

// Returns one that continues with the block that follows state, or null if state is invalid.
std::unique_ptr<Decompressor> resume_zstd_frame(const pb::ZstdFrameState& state);

}  // namespace spotps::data
