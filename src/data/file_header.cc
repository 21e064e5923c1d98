#include "data/file_header.h"

#include "data/binary/binary_format.h"
#include "data/binary/binary_reader.h"
#include "data/features/format_rules.h"
#include "data/text/text_samples.h"

namespace spotps::data {
namespace {

using object_store::ByteSource;

Result<FileHeader> inspect_binary_file(const pb::InputFile& file, ByteSource& source) {
  ASSIGN_OR_RETURN(const pb::BinaryFooter footer, read_binary_footer(file, source));
  return FileHeader{.format = pb::FORMAT_BINARY,
                    .row_count = get_end_row(footer.pages()),
                    .binary_schema = footer.schema()};
}

Result<FileHeader> inspect_parquet_file(const pb::InputFile& file, ByteSource& source,
                                        const HeaderOptions& options, pb::InputSchema& schema) {
  FileHeader header = {.format = pb::FORMAT_PARQUET};
  ASSIGN_OR_RETURN(header.parquet,
                   read_parquet_header(file, source, schema, options.selecting_partitions));
  header.row_count = header.parquet.row_count;
  header.text.is_empty = header.row_count == 0;
  if (header.text.is_empty) {
    header.parquet.column_kinds.clear();  // They are parallel to the layout.
    return header;
  }
  header.text.layout = std::move(header.parquet.layout);
  header.text.location = object_store::redact_location(file.location());
  const Status status = resolve_table_format(header.text.layout.column_names(), schema);
  if (status.ok()) return header;
  return make_error(status.code(), "{}: {}", header.text.location, status.message());
}

Result<FileHeader> inspect_text_file(const pb::InputFile& file, ByteSource& source,
                                     const HeaderOptions& options, pb::InputSchema& schema) {
  FileHeader header;
  ASSIGN_OR_RETURN(header.text, read_text_header(file, source, options.label_type, schema));
  if (header.text.is_empty) return header;
  header.format = schema.format();
  RETURN_IF_ERROR(sample_quotes(file, source, schema, options.quote_sample_size, header.text));
  return header;
}

}  // namespace

Result<FileHeader> read_file_header(const pb::InputFile& file, ByteSource& source,
                                    const HeaderOptions& options, pb::InputSchema& schema) {
  std::string signature;
  if (file.byte_count() >= kBinaryMagic.size()) {
    signature.resize(kBinaryMagic.size());
    RETURN_IF_ERROR(source.read_at(0, signature));
  }
  if (signature == kBinaryMagic) return inspect_binary_file(file, source);
  if (has_parquet_signature(signature) ||
      (options.given_format == pb::FORMAT_PARQUET && file.byte_count() > 0)) {
    return inspect_parquet_file(file, source, options, schema);
  }
  if (options.given_format != pb::FORMAT_BINARY) {
    return inspect_text_file(file, source, options, schema);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not in the binary format that `spotps convert` writes",
                    object_store::redact_location(file.location()));
}

}  // namespace spotps::data
