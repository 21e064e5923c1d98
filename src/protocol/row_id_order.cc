#include "protocol/row_id_order.h"

#include <algorithm>
#include <utility>

#include "base/vectorize.h"

namespace spotps::protocol {
namespace {

SPOTPS_VECTORIZED void compute_buckets(std::span<const RowId> row_ids, uint32_t shift,
                                       uint32_t last_bucket, uint32_t* __restrict buckets) {
  for (size_t index = 0; index < row_ids.size(); ++index) {
    // Two steps, because shift can be 32.
    buckets[index] = row_ids[index] == kNoRowId ? last_bucket : row_ids[index] >> 1 >> (shift - 1);
  }
}

}  // namespace

SPOTPS_VECTORIZED BlockHeader make_row_id_header(uint32_t table, std::span<const RowId> row_ids,
                                                 uint32_t row_bytes) {
  uint32_t count = 0;
  RowId end_row_id = 1;
  for (const RowId row_id : row_ids) {
    count += uint32_t{row_id != kNoRowId};
    end_row_id = std::max<RowId>(end_row_id, row_id + 1);  // kNoRowId wraps to 0.
  }
  const uint64_t max_row_id = end_row_id - 1;
  BlockHeader best{table, count, row_bytes, Operation::kUpdateByRowId,
                   compute_key_width({&max_row_id, 1})};
  for (BlockHeader header = best; --header.key_width > 0;) {
    const uint64_t bit_count = count + (max_row_id >> (8 * header.key_width));
    const uint64_t bitmap_scale = (bit_count * kBitmapScaleKeyCount + count - 1) / count;
    if (bitmap_scale > UINT8_MAX) break;
    header.bitmap_scale = bitmap_scale;
    if (compute_slice_size({&header, 1}) < compute_slice_size({&best, 1})) best = header;
  }
  return best;
}

std::span<uint32_t> RowIdSorter::sort_indexes(const BlockHeader& header,
                                              std::span<const RowId> row_ids) {
  const uint32_t last_bucket =
      1 + (header.bitmap_scale == 0 ? 0 : 64 * header.count_bitmap_words() - header.key_count);
  buckets_.resize(row_ids.size());
  compute_buckets(row_ids, std::min(8 * header.key_width, 32), last_bucket, buckets_.data());
  offsets_.assign(last_bucket + 1, 0);
  for (const uint32_t bucket : buckets_) ++offsets_[bucket];
  uint32_t offset = 0;
  for (uint32_t& count : offsets_) offset += std::exchange(count, offset);
  indexes_.resize(row_ids.size());
  for (size_t index = 0; index < row_ids.size(); ++index) {
    indexes_[offsets_[buckets_[index]]++] = index;
  }
  return indexes_;
}

}  // namespace spotps::protocol
