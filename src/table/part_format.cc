#include "table/part_format.h"

namespace spotps::table {
namespace {

// The magic string and version 1.0; the little-endian length of the dictionary follows.
constexpr std::string_view kNpyMagic("\x93NUMPY\x01\x00", 8);
constexpr size_t kDictionaryBytes = kPartHeaderBytes - kNpyMagic.size() - sizeof(uint16_t);

std::string describe_fields(const pb::TableSpec& spec) {
  const protocol::RowLayout layout = protocol::make_row_layout(spec);
  std::string fields =
      fmt::format("('key','<u8'),('values','{}',({},)),",
                  spec.value_type() == pb::INT64 ? "<i8" : "<f4", layout.dimension);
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

std::string make_part_header(const pb::TableSpec& spec, uint64_t row_count) {
  const std::string dictionary = fmt::format("{{'descr':[{}],'fortran_order':False,'shape':({},)}}",
                                             describe_fields(spec), row_count);
  SPOTPS_CHECK(dictionary.size() < kDictionaryBytes);
  return fmt::format("{}{}{}{:<{}}\n", kNpyMagic, static_cast<char>(kDictionaryBytes & 0xff),
                     static_cast<char>(kDictionaryBytes >> 8), dictionary, kDictionaryBytes - 1);
}

}  // namespace spotps::table
