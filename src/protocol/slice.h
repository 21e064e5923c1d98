#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/errors.h"
#include "protocol/identifiers.h"

// A slice is one shard's part of a pull or of a staged update. A payload is a concatenation of
// slices. Integers are little-endian, and every part starts at a multiple of 8 bytes.
//
//   slice: u16 format version, u16 shard, u32 size of the slice, u64 checksum, blocks
//   block: u32 table, u32 key_count, u32 row_bytes, u16 operation, u8 key_width, u8 bitmap_scale,
//          keys, values, bitmap
//
// The checksum is the XXH3-64 of the blocks, seeded with the slice's first 8 bytes; pulls have 0.
// A key takes key_width bytes. The keys are zero-padded so that an 8-byte load of the last one
// stays within them. The values are key_count rows of row_bytes, zero-padded.
//
// Only row IDs can have a bitmap (Elias-Fano coding). Key i is then the low bytes of an ID, and the
// position of the bitmap's set bit number i, less i, is the rest of it.

namespace spotps::protocol {

static_assert(std::endian::native == std::endian::little);

// A row's index among its shard's rows of its table. Rows are numbered in the order in which the
// log inserts them, so all replicas agree, and an ID is valid for the rest of the job.
using RowId = uint32_t;
constexpr RowId kNoRowId = UINT32_MAX;

enum class Operation : uint16_t {
  kRead,    // No values.
  kUpdate,  // One update row for each key. A key occurs once among a slice's updates of a table.
  kAssign,  // One whole stored row for each key.
  // As kAssign, but a row that exists keeps its values and state.
  kAssignIfAbsent,
  // As kUpdate, with row IDs as the keys. Every replica skips an ID that has no row at the commit.
  kUpdateByRowId,
  // As kRead, but the reply's values are followed by a RowId for each key, which may be kNoRowId.
  kReadWithRowIds,
};

constexpr bool is_read(Operation operation) {
  return operation == Operation::kRead || operation == Operation::kReadWithRowIds;
}

constexpr bool is_update(Operation operation) {
  return operation == Operation::kUpdate || operation == Operation::kUpdateByRowId;
}

// Returns the size of the reply to a read, for each key.
constexpr size_t get_reply_bytes(Operation operation, size_t pull_bytes) {
  return pull_bytes + (operation == Operation::kReadWithRowIds ? sizeof(RowId) : 0);
}

constexpr uint64_t kBitmapScaleKeyCount = 16;

struct BlockHeader {
  uint32_t table = 0;
  uint32_t key_count = 0;
  uint32_t row_bytes = 0;
  Operation operation = Operation::kRead;
  uint8_t key_width = 8;     // In [1, 8].
  uint8_t bitmap_scale = 0;  // The bitmap's bits for every kBitmapScaleKeyCount keys.

  uint64_t count_bitmap_words() const {
    constexpr uint64_t kDivisor = 64 * kBitmapScaleKeyCount;
    return (uint64_t{key_count} * bitmap_scale + kDivisor - 1) / kDivisor;
  }
};

// A decoded block. It points into the bytes of its slice.
struct Block : BlockHeader {
  const std::byte* keys = nullptr;
  const std::byte* values = nullptr;  // Aligned to 8 if the slice is.
  const std::byte* bitmap = nullptr;

  // Returns up to buffer.size() keys from first_index on, in buffer unless they are 8 bytes wide.
  // Requires first_index <= key_count. A block with a bitmap also requires the key before
  // first_index, if there is one.
  std::span<const uint64_t> unpack_keys(size_t first_index, std::span<uint64_t> buffer,
                                        uint64_t previous_key = 0) const;
  std::span<const std::byte> get_values() const { return {values, size_t{key_count} * row_bytes}; }
};

// A decoded slice. It shares ownership of the bytes that its blocks point into.
struct Slice {
  ShardId shard = 0;
  base::Buffer bytes;  // The whole encoded slice, which is itself a valid payload.
  absl::InlinedVector<Block, 1> blocks;
};

// Splits payload into slices, and checks that every block lies within its slice. The caller
// checks the shard, table, operation and row_bytes against the job. Returns kDataLoss if malformed.
Result<std::vector<Slice>> decode_slices(const base::Buffer& payload);

// Requires a well-formed slice that has a block.
Block decode_first_block(const base::Buffer& slice);

// Returns kDataLoss unless the slice matches its checksum.
Status verify_checksum(const Slice& slice);

// Returns the narrowest key_width that holds every key.
uint8_t compute_key_width(std::span<const uint64_t> keys);

// Returns the size of a slice with these blocks.
size_t compute_slice_size(std::span<const BlockHeader> headers);

// Builds one slice in place. The caller fills every block's keys and values, and then finishes.
class SliceWriter {
 public:
  // Requires bytes of compute_slice_size(headers), which is below 4 GiB.
  SliceWriter(ShardId shard, std::span<const BlockHeader> headers, base::Buffer bytes);
  SliceWriter(ShardId shard, std::span<const BlockHeader> headers)
      : SliceWriter(shard, headers, base::Buffer(compute_slice_size(headers))) {}

  BlockHeader get_header(size_t block_index) const;

  // Requires key_count keys that fit key_width.
  void write_keys(size_t block_index, std::span<const uint64_t> keys);

  // Like write_keys, with keys[indexes[i]] as key i.
  void gather_keys(size_t block_index, std::span<const uint64_t> keys,
                   std::span<const uint32_t> indexes);

  // Like gather_keys, for the header and the indexes of row_id_order.h.
  void gather_row_ids(size_t block_index, std::span<const RowId> row_ids,
                      std::span<const uint32_t> indexes);

  // Copies the keys of source, which has the same key_count and key_width.
  void copy_keys(size_t block_index, const Block& source);

  // Like write_keys, with key indexes[i] of source as key i.
  void select_keys(size_t block_index, const Block& source, std::span<const uint32_t> indexes);

  // Returns a buffer of key_count * row_bytes bytes, aligned to 8.
  std::byte* get_values(size_t block_index) const;

  base::Buffer finish_with_checksum() &&;
  base::Buffer finish_without_checksum() && { return std::move(bytes_); }

 private:
  std::byte* get_block(size_t block_index) const {
    return bytes_.data() + block_offsets_[block_index];
  }

  base::Buffer bytes_;
  absl::InlinedVector<size_t, 4> block_offsets_;
};

// Returns a checksummed slice with the blocks of slices, in order.
base::Buffer merge_slices(ShardId shard, std::span<const base::Buffer> slices);

// Returns a checksummed slice of one block, with row_bytes = values.size() / keys.size().
base::Buffer encode_slice(ShardId shard, uint32_t table, Operation operation,
                          std::span<const uint64_t> keys, std::span<const std::byte> values = {});

}  // namespace spotps::protocol
