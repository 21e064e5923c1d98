#include "server/storage/key_file.h"

#include <algorithm>
#include <utility>

namespace spotps::server {

Result<std::span<const std::byte>> KeyFile::read_keys(Reference reference) {
  if (!reader_) {
    ASSIGN_OR_RETURN(auto reader, RecordReader::open(file_system_, path_, file_id_));
    reader_.emplace(std::move(reader));
  }
  reader_->seek_record(reference.offset);
  ASSIGN_OR_RETURN(const auto keys, reader_->read_record());
  if (!keys || base::hash_bytes(*keys, file_id_) != reference.checksum) {
    return make_corruption_error(path_, reference.offset,
                                 "a record is missing or fails its checksum");
  }
  offsets_by_checksum_[reference.checksum] = reference.offset;
  end_offset_ = std::max(end_offset_, reader_->get_offset());
  return *keys;
}

Result<KeyFile::Reference> KeyFile::store_keys(const base::Buffer& keys) {
  const uint64_t checksum = base::hash_bytes(keys.span(), file_id_);
  if (!offsets_by_checksum_.contains(checksum)) {
    if (!writer_) {
      const auto mode = end_offset_ == 0 ? base::OpenMode::kCreate : base::OpenMode::kUpdate;
      ASSIGN_OR_RETURN(auto file, file_system_.open_file(path_, mode));
      writer_.emplace().start_file(std::move(file), file_id_, end_offset_);
    }
    RETURN_IF_ERROR(writer_->append_record({&keys, 1}));
    offsets_by_checksum_[checksum] = std::exchange(end_offset_, writer_->get_offset());
  }
  return Reference{offsets_by_checksum_[checksum], checksum};
}

Status KeyFile::close_file() {
  if (writer_) RETURN_IF_ERROR(writer_->sync_file());
  writer_.reset();
  reader_.reset();
  return {};
}

}  // namespace spotps::server
