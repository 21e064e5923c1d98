#include "table/part_format.h"

#include "table/narrow_rows.h"

namespace spotps::table {
namespace {

// The magic string and version 1.0; the little-endian length of the dictionary follows.
constexpr std::string_view kNpyMagic("\x93NUMPY\x01\x00", 8);
constexpr size_t kDictionaryBytes = kPartHeaderBytes - kNpyMagic.size() - sizeof(uint16_t);

constexpr uint32_t kFloat32ExponentMask = 0x7f800000;
constexpr uint16_t kBfloat16ExponentMask = 0x7f80;
constexpr uint16_t kFloat16ExponentMask = 0x7c00;

template <typename Bits>
bool are_floats_finite(const std::byte* floats, size_t float_count, Bits exponent_mask) {
  // Unlike a bool, it lets the loop be vectorized.
  Bits non_finite_flag = 0;
  for (size_t index = 0; index < float_count; ++index) {
    const auto bits = load_unaligned<Bits>(floats + index * sizeof(Bits));
    non_finite_flag |= (bits & exponent_mask) == exponent_mask;
  }
  return non_finite_flag == 0;
}

std::string describe_fields(const pb::TableSpec& spec) {
  const protocol::RowLayout layout = make_part_layout(spec);
  const char* values_field = spec.value_type() == pb::INT64 ? "'values','<i8'" : "'values','<f4'";
  // NumPy has no such type. With another name, a reader cannot take the bits for the values.
  if (spec.bfloat16_storage()) values_field = "'bfloat16_values','<u2'";
  if (spec.float16_storage()) values_field = "'values','<f2'";
  std::string fields = fmt::format("('key','<u8'),({},({},)),", values_field, layout.dimension);
  if (layout.dimension * layout.value_bytes < layout.state_offset) fields += "('padding','<u2'),";
  size_t described_bytes = layout.state_offset + layout.state_count * sizeof(float);
  if (layout.state_count > 0) fields += fmt::format("('state','<f4',({},)),", layout.state_count);
  if (layout.has_metadata) {
    fields += "('missing_occurrence_count','<u2'),('idle_run_count','<u2'),";
    described_bytes += sizeof(protocol::RowMetadata);
  }
  if (described_bytes < layout.row_bytes) {
    fields += fmt::format("('padding','|u1',({},)),", layout.row_bytes - described_bytes);
  }
  return fields;
}

}  // namespace

protocol::RowLayout make_part_layout(protocol::RowLayout layout) {
  if (!layout.is_narrow) return layout;
  const uint32_t saved_bytes = layout.row_bytes - layout.server_row_bytes;
  layout.value_bytes = sizeof(uint16_t);
  layout.state_offset -= saved_bytes;
  layout.metadata_offset -= saved_bytes;
  layout.row_bytes -= saved_bytes;
  return layout;
}

base::Buffer widen_records(const pb::TableSpec& spec, base::Buffer records) {
  const protocol::RowLayout layout = protocol::make_row_layout(spec);
  return layout.is_narrow ? widen_packed_rows(layout, records.span()) : std::move(records);
}

void read_row_values(const protocol::RowLayout& part_layout, const std::byte* row,
                     std::byte* values) {
  const size_t dimension = part_layout.dimension;
  if (!part_layout.is_narrow) {
    std::memcpy(values, row, dimension * part_layout.value_bytes);
    return;
  }
  protocol::RowLayout value_layout = part_layout;  // Of a row that has only the values.
  value_layout.row_bytes = value_layout.state_offset = dimension * sizeof(float);
  value_layout.server_row_bytes = part_layout.state_offset;
  widen_row(value_layout, row, values);
}

[[gnu::flatten]] const std::byte* find_non_finite_row(const protocol::RowLayout& part_layout,
                                                      std::span<const std::byte> rows,
                                                      size_t stride) {
  const auto find_row = [&](auto is_finite) -> const std::byte* {
    for (size_t offset = 0; offset < rows.size(); offset += stride) {
      if (!is_finite(&rows[offset])) return &rows[offset];
    }
    return nullptr;
  };
  if (part_layout.is_narrow) {
    const uint16_t mask = part_layout.is_float16 ? kFloat16ExponentMask : kBfloat16ExponentMask;
    return find_row([&](const std::byte* row) {
      return are_floats_finite(row, part_layout.dimension, mask) &&
             are_floats_finite(row + part_layout.state_offset, part_layout.state_count,
                               kFloat32ExponentMask);
    });
  }
  const auto find_wide_row = [&](size_t float_count) {
    return find_row([=](const std::byte* row) {
      return are_floats_finite(row, float_count, kFloat32ExponentMask);
    });
  };
  // With a constant count, a row of `lr` takes a few instructions.
  const size_t float_count = part_layout.dimension + part_layout.state_count;
  return float_count == 2 ? find_wide_row(2) : find_wide_row(float_count);
}

std::string make_part_header(const pb::TableSpec& spec, uint64_t row_count) {
  const std::string dictionary = fmt::format("{{'descr':[{}],'fortran_order':False,'shape':({},)}}",
                                             describe_fields(spec), row_count);
  SPOTPS_CHECK(dictionary.size() < kDictionaryBytes);
  return fmt::format("{}{}{}{:<{}}\n", kNpyMagic, static_cast<char>(kDictionaryBytes & 0xff),
                     static_cast<char>(kDictionaryBytes >> 8), dictionary, kDictionaryBytes - 1);
}

}  // namespace spotps::table
