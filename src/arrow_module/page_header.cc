// The field IDs are those of parquet.thrift.

#include "arrow_module/page_header.h"

#include <algorithm>

#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {
namespace {

constexpr uint64_t kMaxHeaderSize = 16 << 20;

uint32_t read_count(ThriftStruct& fields) {
  const int32_t count = fields.read_int32();
  if (count < 0) throw parquet::ParquetException("a page header has the negative value ", count);
  return count;
}

parquet::Encoding::type read_encoding(ThriftStruct& fields) {
  return static_cast<parquet::Encoding::type>(
      std::min<uint32_t>(read_count(fields), parquet::Encoding::UNDEFINED));
}

void parse_version_1_fields(ThriftStruct fields, bool has_levels, PageHeader& header) {
  while (fields.next_field()) {
    const int id = fields.get_field_id();
    if (id == 1) header.entry_count = read_count(fields);
    if (id == 2) header.encoding = read_encoding(fields);
    if (id == 3 && has_levels) header.definition_levels.encoding = read_encoding(fields);
    if (id == 4 && has_levels) header.repetition_levels.encoding = read_encoding(fields);
  }
}

void parse_version_2_fields(ThriftStruct fields, PageHeader& header) {
  while (fields.next_field()) {
    const int id = fields.get_field_id();
    if (id == 1) header.entry_count = read_count(fields);
    if (id == 4) header.encoding = read_encoding(fields);
    if (id == 5) header.definition_levels.size = read_count(fields);
    if (id == 6) header.repetition_levels.size = read_count(fields);
    if (id == 7) header.is_compressed = fields.read_bool();
  }
}

PageHeader parse_page_header(const Bytes bytes) {
  PageHeader header;
  Bytes remainder = bytes;
  for (ThriftStruct fields(remainder); fields.next_field();) {
    const int id = fields.get_field_id();
    if (id == 1) header.type = fields.read_int32();
    if (id == 2) header.uncompressed_size = read_count(fields);
    if (id == 3) header.compressed_size = read_count(fields);
    if (id == 4) header.checksum = fields.read_int32();
    if (id == 5) parse_version_1_fields(fields.read_struct(), /*has_levels=*/true, header);
    if (id == 7) parse_version_1_fields(fields.read_struct(), /*has_levels=*/false, header);
    if (id == 8) parse_version_2_fields(fields.read_struct(), header);
  }
  header.header_size = bytes.size() - remainder.size();
  return header;
}

}  // namespace

PageHeader read_page_header(SourceFile& file, data::ByteRange range) {
  const uint64_t max_size = range.end - range.begin;
  for (uint64_t size = kMinHeaderReadSize;; size *= 4) {
    try {
      const PageHeader header =
          parse_page_header(file.read_bytes(range.begin, std::min(size, max_size)));
      if (header.get_stored_size() <= max_size) return header;
      throw parquet::ParquetException("the page at byte ", range.begin, " exceeds its column");
    } catch (const TruncationError&) {
      if (size >= std::min(max_size, kMaxHeaderSize)) throw;
    }
  }
}

}  // namespace spotps::arrow_module
