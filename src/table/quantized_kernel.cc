#include "table/quantized_kernel.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>

#include "protocol/key_hash.h"

namespace spotps::table {
namespace {

// Memory for a batch of float32 rows.
class RowBuffer {
 public:
  static constexpr size_t kMaxRowCount = 64;

  explicit RowBuffer(size_t value_count)
      : value_count_(value_count), values_(get_row_count() * value_count) {}

  size_t get_row_count() const {
    return std::clamp<size_t>(kInlineValueCount / value_count_, 1, kMaxRowCount);
  }
  float* get_row(size_t index) { return &values_[index * value_count_]; }

 private:
  static constexpr size_t kInlineValueCount = 2048;

  const size_t value_count_;
  absl::FixedArray<float, kInlineValueCount> values_;
};

}  // namespace

QuantizedKernel::QuantizedKernel(pb::TableSpec spec, uint64_t seed, uint32_t table_index,
                                 uint32_t rule_version) {
  spec.set_bfloat16_wire(false);
  kernel_ = make_row_kernel(spec, seed, table_index, rule_version);
}

void QuantizedKernel::read_rows(const protocol::Block& block, size_t first_index,
                                std::span<const uint64_t> hashes,
                                std::span<const std::byte* const> rows,
                                std::byte* wire_rows) const {
  const protocol::QuantizedRows format =
      kernel_->get_layout().get_quantized_rows(block.operation, block.bit_count);
  const size_t row_bytes = format.get_row_bytes();
  RowBuffer initial_rows(format.value_count);
  const size_t batch_size = initial_rows.get_row_count();
  std::array<const float*, RowBuffer::kMaxRowCount> values;
  for (size_t offset = 0; offset < rows.size(); offset += batch_size) {
    const size_t count = std::min(batch_size, rows.size() - offset);
    for (size_t index = 0; index < count; ++index) {
      values[index] = reinterpret_cast<const float*>(rows[offset + index]);
      if (values[index] != nullptr) continue;
      const uint64_t key = protocol::restore_key(hashes[offset + index]);
      float* const initial_row = initial_rows.get_row(index);
      kernel_->read_rows({&key, 1}, rows.subspan(offset + index, 1),
                         reinterpret_cast<std::byte*>(initial_row));
      values[index] = initial_row;
    }
    std::optional<uint64_t> first_seed;
    if (format.is_dithered) first_seed = block.get_first_seed() + first_index + offset;
    format.encode_rows({values.data(), count}, first_seed, wire_rows + offset * row_bytes);
  }
}

void QuantizedKernel::apply_updates(const protocol::Block& block, size_t first_index,
                                    std::span<std::byte* const> rows, float staleness_fraction,
                                    uint8_t admission_epoch) const {
  const protocol::QuantizedRows format =
      kernel_->get_layout().get_quantized_rows(block.operation, block.bit_count);
  RowBuffer buffer(kernel_->get_layout().push_dimension);
  const size_t batch_size = buffer.get_row_count();
  std::array<float*, RowBuffer::kMaxRowCount> updates;
  for (size_t index = 0; index < batch_size; ++index) updates[index] = buffer.get_row(index);
  for (size_t offset = 0; offset < rows.size(); offset += batch_size) {
    const size_t count = std::min(batch_size, rows.size() - offset);
    format.decode_rows(block.values + (first_index + offset) * block.row_bytes,
                       {updates.data(), count}, block.get_first_seed() + first_index + offset);
    kernel_->apply_updates(rows.subspan(offset, count),
                           reinterpret_cast<const std::byte*>(updates[0]), staleness_fraction,
                           admission_epoch);
  }
}

}  // namespace spotps::table
