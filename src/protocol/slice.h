#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/errors.h"
#include "protocol/hash_list.h"
#include "protocol/identifiers.h"
#include "protocol/key_hash.h"

// A slice is one shard's part of a pull or of a staged update. A payload is a concatenation of
// slices. Integers are little-endian, and every part is zero-padded to a multiple of 8 bytes.
//
//   slice: u16 format version, u16 shard, u32 size of the slice, u64 checksum, blocks
//   block: BlockHeader, keys (hash_list.h), parameters, key_count rows of row_bytes
//
// The checksum is the XXH3-64 of the blocks, seeded with the slice's first 8 bytes; pulls have 0.
// A block's keys ascend by hash_key, and so do its rows and those of its reply. Only a read may
// repeat a key. The blocks of a slice take effect in order.

namespace spotps::protocol {

static_assert(std::endian::native == std::endian::little);

enum class Operation : uint8_t {
  kRead,    // No values.
  kUpdate,  // One update row for each key.
  kAssign,  // One whole stored row for each key, in RowLayout or as in table/narrow_rows.h.
  // As kAssign, but a row that exists keeps its values and state. The rows of a float32 table may
  // end anywhere in their state, whose rest is then zero.
  kAssignIfAbsent,
  // The quantized operations of compact_rows.h, for tables that blend updates.
  kReadState,
  kReadValues,
  kBlend,
  kStep,  // Has kStepParameterBytes of parameters.
  // `dimension` float32 values for each key, which replace the stored ones. A NaN, which no table
  // holds, keeps its column. The row keeps its state, and counts as updated.
  kAssignValues,
  // As kRead, but a row that an exported model would lack reads as zeros.
  kReadExported,
  // As kUpdate with zeros. Each key has only a float32 occurrence count, for admission.
  kRenew,
  // As kRead and kUpdate, with the wire rows of quantized_rows.h and BlockHeader::bit_count.
  kReadQuantized,
  kUpdateQuantized,
  // The same with the rows of dithered_rows.h. The parameter is the u64 seed of the first row.
  kReadDithered,
  kUpdateDithered,
};

// Of the weights in a compact operation. Other operations have kFloat32, and ignore it.
enum class Precision : uint8_t { kFloat32, kBfloat16, kFloat8 };

constexpr size_t kStepParameterBytes = 40;

constexpr bool is_read(Operation operation) {
  return operation == Operation::kRead || operation == Operation::kReadState ||
         operation == Operation::kReadValues || operation == Operation::kReadExported ||
         operation == Operation::kReadQuantized || operation == Operation::kReadDithered;
}

constexpr bool is_dithered(Operation operation) {
  return operation == Operation::kReadDithered || operation == Operation::kUpdateDithered;
}

constexpr bool is_quantized(Operation operation) {
  return operation == Operation::kReadQuantized || operation == Operation::kUpdateQuantized ||
         is_dithered(operation);
}

// Returns whether operation has stored rows.
constexpr bool is_assignment(Operation operation) {
  return operation == Operation::kAssign || operation == Operation::kAssignIfAbsent;
}

constexpr bool is_compact(Operation operation) {
  return operation >= Operation::kReadState && operation <= Operation::kStep;
}

struct BlockHeader {
  uint32_t table = 0;
  uint32_t key_count = 0;
  uint32_t row_bytes = 0;  // 0 in a read.
  Operation operation = Operation::kRead;
  Precision precision = Precision::kFloat32;
  uint8_t extra_bit_count = kMaxExtraBitCount;
  uint8_t bit_count = 0;  // Of each value, in a quantized operation.

  HashListShape get_key_shape() const { return {key_count, extra_bit_count}; }
};

// A decoded block. It points into the bytes of its slice.
struct Block : BlockHeader {
  const std::byte* keys = nullptr;
  const std::byte* values = nullptr;  // Aligned to 8 if the slice is.

  HashDecoder make_decoder() const { return {get_key_shape(), keys}; }
  // Requires Operation::kStep.
  const std::byte* get_parameters() const { return values - kStepParameterBytes; }
  // Returns 0 unless is_dithered(operation).
  uint64_t get_first_seed() const {
    uint64_t seed = 0;
    if (is_dithered(operation)) std::memcpy(&seed, values - sizeof(seed), sizeof(seed));
    return seed;
  }
  std::span<const std::byte> get_values() const { return {values, size_t{key_count} * row_bytes}; }
};

// A decoded slice. It shares ownership of the bytes that its blocks point into.
struct Slice {
  ShardId shard = 0;
  base::Buffer bytes;  // The whole encoded slice, which is itself a valid payload.
  absl::InlinedVector<Block, 2> blocks;
};

// Splits payload into slices, and checks that every block lies within its slice and has decodable
// keys. The caller checks the keys' order, and the shard, table, operation and row_bytes against
// the job. Returns kDataLoss if malformed.
Result<std::vector<Slice>> decode_slices(const base::Buffer& payload);

// Returns kDataLoss unless the slice matches its checksum.
Status verify_checksum(const Slice& slice);

// Returns kInvalidArgument unless the keys of each block belong to the slice's shard and ascend,
// strictly in a write.
// Clears *are_distinct, if given, when a read repeats a key.
Status validate_keys(const Slice& slice, uint32_t shard_count, bool* are_distinct = nullptr);

// Returns the keys of block, in its order.
std::vector<uint64_t> decode_keys(const Block& block);

// Returns the size of a slice with these blocks.
size_t compute_slice_size(std::span<const BlockHeader> headers);

// Builds one slice in place. The caller fills every block's keys, parameters and values, and then
// finishes.
class SliceWriter {
 public:
  // Requires bytes of compute_slice_size(headers), which is below 4 GiB.
  SliceWriter(ShardId shard, std::span<const BlockHeader> headers, base::Buffer bytes);
  SliceWriter(ShardId shard, std::span<const BlockHeader> headers)
      : SliceWriter(shard, headers, base::Buffer(compute_slice_size(headers))) {}

  // The result points into the slice.
  Block get_block(size_t block_index) const;

  // Requires key_count ascending hashes that fit extra_bit_count.
  void write_hashes(size_t block_index, std::span<const uint64_t> hashes);

  // Copies the keys of source, which has the same key_count and extra_bit_count.
  void copy_keys(size_t block_index, const Block& source);

  // Returns a buffer of key_count * row_bytes bytes, aligned to 8.
  std::byte* get_values(size_t block_index) const;

  // Requires Operation::kStep.
  std::byte* get_parameters(size_t block_index) const {
    return get_values(block_index) - kStepParameterBytes;
  }

  // Does nothing unless the block is dithered.
  void set_first_seed(size_t block_index, uint64_t seed);

  base::Buffer finish_with_checksum() &&;
  base::Buffer finish_without_checksum() && { return std::move(bytes_); }

 private:
  base::Buffer bytes_;
  absl::InlinedVector<std::byte*, 4> blocks_;
};

// Returns a checksummed slice with the blocks of slices, in order.
base::Buffer merge_slices(ShardId shard, std::span<const base::Buffer> slices);

// Returns a checksummed slice of one block, with row_bytes = values.size() / keys.size(). It sorts
// the keys and their rows by hash.
base::Buffer encode_slice(ShardId shard, uint32_t table, Operation operation,
                          std::span<const uint64_t> keys, std::span<const std::byte> values = {},
                          uint8_t bit_count = 0);

// Requires a well-formed slice.
absl::InlinedVector<BlockHeader, 4> list_block_headers(const base::Buffer& slice);

// A payload for a server that has the keys of some blocks from a pull. Its headers still describe
// whole slices. A block without keys takes those of the first pulled block with the same shard,
// table, key_count and extra_bit_count that no earlier block has taken.
struct AbridgedPayload {
  // Requires well-formed slices. pulled_slices are the server's slices of the same shard.
  void append_slice(const base::Buffer& slice, std::span<const base::Buffer> pulled_slices = {});

  std::vector<base::Buffer> parts;
  std::vector<uint32_t> keyless_blocks;  // Ascending indexes among all blocks.
  uint32_t block_count = 0;
};

// Returns the whole slices of an AbridgedPayload; their checksums then show whether the keys are
// the right ones. Requires pulled_slices in order of shard. Returns kDataLoss if malformed.
Result<base::Buffer> restore_keys(const base::Buffer& payload,
                                  std::span<const uint32_t> keyless_blocks,
                                  std::span<const Slice> pulled_slices);

}  // namespace spotps::protocol
