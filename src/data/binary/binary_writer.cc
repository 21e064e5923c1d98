#include "data/binary/binary_writer.h"

#include "data/binary/binary_format.h"

namespace spotps::data {
namespace {

// A reader holds the footer and one page, so its memory grows by one extent per 256 blocks.
constexpr int kBlocksPerPage = 256;

}  // namespace

Result<BinaryWriter> BinaryWriter::create(const std::string& path, const pb::InputSchema& schema,
                                          const std::string& source_location) {
  ASSIGN_OR_RETURN(auto file, object_store::OutputFile::create(path));
  std::string header(kBinaryMagic);
  base::append_scalar(header, kBinaryVersion);
  RETURN_IF_ERROR(file->append(header));
  BinaryWriter writer(std::move(file));
  writer.offset_ = header.size();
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
  RETURN_IF_ERROR(file_->append(tail));
  return file_->commit();
}

Status BinaryWriter::append_record(std::string_view record, pb::BinaryIndex& index) {
  pb::BinaryExtent& extent = *index.add_extents();
  extent.set_end_row(row_count_);
  extent.set_offset(offset_);
  extent.set_byte_count(record.size());
  offset_ += record.size();
  return file_->append(record);
}

Status BinaryWriter::finish_page() {
  const std::string record = make_record(page_.SerializeAsString());
  page_.Clear();
  page_.set_first_row(row_count_);
  return append_record(record, *footer_.mutable_pages());
}

}  // namespace spotps::data
