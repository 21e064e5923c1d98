#pragma once

#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/errors.h"
#include "protocol/identifiers.h"

// Slice format 1, in the write-ahead logs of releases 0.1.0 and 0.2.0. Every part starts at a
// multiple of 8 bytes.
//
//   slice: u16 format version, u16 shard, u32 size of the slice, u64 checksum, blocks
//   block: u32 table, u32 key_count, u32 row_bytes, u16 operation, u8 key_width, u8 bitmap_scale,
//          keys, values, bitmap
//
// A key takes key_width bytes, except that the last takes 8. Only row IDs can have a bitmap, of
// bitmap_scale bits for every 16 keys (Elias-Fano coding). Key i is then the low bytes of an ID,
// and the position of the bitmap's set bit number i, less i, is the rest of it.

namespace spotps::migration {

enum class LegacyOperation : uint16_t { kUpdate = 1, kAssign, kAssignIfAbsent, kUpdateByRowId };

struct LegacySlice {
  protocol::ShardId shard = 0;
  base::Buffer blocks;
};

struct LegacyBlock {
  uint32_t table = 0;
  LegacyOperation operation = LegacyOperation::kUpdate;
  std::vector<uint64_t> keys;
  std::span<const std::byte> values;  // Part of the slice.
};

// Both return kDataLoss for malformed bytes.
Result<std::vector<LegacySlice>> split_legacy_slices(const base::Buffer& payload);
Result<std::vector<LegacyBlock>> decode_legacy_blocks(std::span<const std::byte> bytes);

}  // namespace spotps::migration
