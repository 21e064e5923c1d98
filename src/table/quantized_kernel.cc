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

void QuantizedKernel::read_rows(uint32_t bit_count, std::span<const uint64_t> hashes,
                                std::span<const std::byte* const> rows,
                                std::byte* wire_rows) const {
  const protocol::QuantizedRows format = kernel_->get_layout().get_quantized_reads(bit_count);
  const size_t row_bytes = format.get_row_bytes();
  RowBuffer initial_rows(format.value_count);
  const size_t batch_size = initial_rows.get_row_count();
  std::array<const float*, RowBuffer::kMaxRowCount> values;
  for (size_t first_index = 0; first_index < rows.size(); first_index += batch_size) {
    const size_t count = std::min(batch_size, rows.size() - first_index);
    for (size_t index = 0; index < count; ++index) {
      values[index] = reinterpret_cast<const float*>(rows[first_index + index]);
      if (values[index] != nullptr) continue;
      const uint64_t key = protocol::restore_key(hashes[first_index + index]);
      float* const initial_row = initial_rows.get_row(index);
      kernel_->read_rows({&key, 1}, rows.subspan(first_index + index, 1),
                         reinterpret_cast<std::byte*>(initial_row));
      values[index] = initial_row;
    }
    format.encode_rows({values.data(), count}, std::nullopt, wire_rows + first_index * row_bytes);
  }
}

void QuantizedKernel::apply_updates(uint32_t bit_count, std::span<std::byte* const> rows,
                                    const std::byte* wire_rows, float staleness_fraction,
                                    uint8_t admission_epoch) const {
  const protocol::QuantizedRows format = kernel_->get_layout().get_quantized_updates(bit_count);
  const size_t row_bytes = format.get_row_bytes();
  RowBuffer buffer(kernel_->get_layout().push_dimension);
  const size_t batch_size = buffer.get_row_count();
  std::array<float*, RowBuffer::kMaxRowCount> updates;
  for (size_t index = 0; index < batch_size; ++index) updates[index] = buffer.get_row(index);
  for (size_t first_index = 0; first_index < rows.size(); first_index += batch_size) {
    const size_t count = std::min(batch_size, rows.size() - first_index);
    format.decode_rows(wire_rows + first_index * row_bytes, {updates.data(), count});
    kernel_->apply_updates(rows.subspan(first_index, count),
                           reinterpret_cast<const std::byte*>(updates[0]), staleness_fraction,
                           admission_epoch);
  }
}

}  // namespace spotps::table
