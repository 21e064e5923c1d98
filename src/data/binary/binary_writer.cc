#include "data/binary/binary_writer.h"

#include <filesystem>

#include "data/binary/binary_format.h"
#include "object_store/byte_source.h"

namespace spotps::data {
namespace {

// A reader holds the footer and one page, so its memory grows by one extent per 256 blocks.
constexpr int kBlocksPerPage = 256;

}  // namespace

Result<BinaryWriter> BinaryWriter::create(const std::string& location,
                                          const pb::InputSchema& schema,
                                          const std::string& source_location,
                                          const object_store::RetryPolicy& retry) {
  BinaryWriter writer;
  if (object_store::is_url(location)) {
    const std::filesystem::path path = location;
    ASSIGN_OR_RETURN(writer.bucket_directory_,
                     object_store::open_directory(path.parent_path(), retry));
    ASSIGN_OR_RETURN(writer.upload_, writer.bucket_directory_->create_file(path.filename()));
  } else {
    ASSIGN_OR_RETURN(writer.file_, object_store::OutputFile::create(location));
  }
  std::string header(kBinaryMagic);
  base::append_scalar(header, kBinaryVersion);
  RETURN_IF_ERROR(writer.append_bytes(header));
  *writer.footer_.mutable_schema() = schema;
  writer.footer_.set_version(kBinaryVersion);
  writer.footer_.set_source_location(source_location);
  return writer;
}

Status BinaryWriter::append_blocks(std::span<const EncodedBlock> blocks) {
  for (const EncodedBlock& block : blocks) {
    row_count_ += block.row_count;
    RETURN_IF_ERROR(append_record(block.record, page_));
    if (page_.extents_size() == kBlocksPerPage) RETURN_IF_ERROR(finish_page());
  }
  return {};
}

Status BinaryWriter::finish() {
  if (page_.extents_size() > 0) RETURN_IF_ERROR(finish_page());
  std::string tail = make_record(footer_.SerializeAsString());
  base::append_scalar<uint32_t>(tail, tail.size());
  tail += kBinaryMagic;
  RETURN_IF_ERROR(append_bytes(tail));
  return file_ ? file_->commit() : upload_->finish_file("");
}

Status BinaryWriter::append_bytes(std::string_view bytes) {
  offset_ += bytes.size();
  return file_ ? file_->append(bytes) : upload_->append_bytes(bytes);
}

Status BinaryWriter::append_record(std::string_view record, pb::BinaryIndex& index) {
  pb::BinaryExtent& extent = *index.add_extents();
  extent.set_end_row(row_count_);
  extent.set_offset(offset_);
  extent.set_byte_count(record.size());
  return append_bytes(record);
}

Status BinaryWriter::finish_page() {
  const std::string record = make_record(page_.SerializeAsString());
  page_.Clear();
  page_.set_first_row(row_count_);
  return append_record(record, *footer_.mutable_pages());
}

}  // namespace spotps::data
