#include "table/shard_writer.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "base/step_timer.h"
#include "table/part_format.h"

namespace spotps::table {

std::string make_part_name(size_t part_index, size_t table_count, protocol::ShardId shard,
                           std::string_view name_suffix) {
  return fmt::format("table{}-shard{:04}{}{}.npy", part_index % table_count, shard,
                     part_index < table_count ? "" : "-omitted", name_suffix);
}

std::string make_part_suffix(uint64_t job_id, std::string_view writer_name, uint64_t nonce) {
  return fmt::format("-job{}-{}-{:016x}", job_id, writer_name, nonce);
}

std::string make_staging_directory_name(uint64_t nonce) {
  return fmt::format("{}{:016x}", kStagingDirectoryPrefix, nonce);
}

bool is_part_of_job(const std::string& file_name, uint64_t job_id) {
  return file_name.ends_with(".npy") &&
         file_name.find(fmt::format("-job{}-", job_id)) != std::string::npos;
}

std::span<std::byte> keep_exported_records(const pb::TableSpec& spec,
                                           const protocol::RowLayout& layout,
                                           std::span<std::byte> records,
                                           std::vector<std::byte>* omitted_records) {
  if (!layout.has_metadata) return records;
  const size_t record_bytes = get_record_bytes(layout);
  size_t kept_bytes = 0;
  for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
    if (!protocol::is_row_exported(spec, layout, &records[offset + kKeyBytes])) {
      if (omitted_records == nullptr) continue;
      const std::span<const std::byte> record = records.subspan(offset, record_bytes);
      omitted_records->insert(omitted_records->end(), record.begin(), record.end());
      continue;
    }
    if (kept_bytes != offset) std::memcpy(&records[kept_bytes], &records[offset], record_bytes);
    kept_bytes += record_bytes;
  }
  return records.first(kept_bytes);
}

size_t get_max_lookup_key_count(const pb::TableSpec& spec) {
  constexpr size_t kMaxReplyBytes = 1 << 20;
  const protocol::RowLayout layout = protocol::make_row_layout(spec);
  return std::max<size_t>(kMaxReplyBytes / layout.dimension / layout.value_bytes, 1);
}

class ShardWriter::PartWriter {
 public:
  PartWriter(object_store::Directory& directory, const pb::TableSpec& spec, const std::string& name,
             protocol::ShardId shard, Totals& totals)
      : directory_(directory),
        totals_(totals),
        spec_(spec),
        layout_(make_part_layout(spec)),
        record_bytes_(get_record_bytes(layout_)),
        block_row_count_(get_block_row_count(spec)) {
    part_.set_shard(shard);
    part_.set_file(name);
  }

  Status append_records(std::span<const std::byte> records) {
    RETURN_IF_ERROR(check_finite(records));
    if (!file_) {
      ASSIGN_OR_RETURN(file_, directory_.create_file(part_.file()));
      RETURN_IF_ERROR(file_->append_bytes(std::string(kPartHeaderBytes, '\0')));
    }
    RETURN_IF_ERROR(base::add_call_time(totals_.storage_time, [&] {
      return file_->append_bytes({reinterpret_cast<const char*>(records.data()), records.size()});
    }));
    totals_.byte_count += records.size();
    add_to_checksums(records);
    return {};
  }

  void abort_upload() {
    if (file_) file_->abort_upload();
  }

  Result<pb::ModelPart> finish() {
    if (!file_) return part_.row_count() == 0 ? pb::ModelPart() : part_;
    RETURN_IF_ERROR(base::add_call_time(totals_.storage_time, [&] {
      return file_->finish_file(make_part_header(spec_, part_.row_count()));
    }));
    file_.reset();
    if (part_.row_count() % block_row_count_ != 0) finish_block();
    part_.set_checksum(part_hash_.get_value());
    return part_;
  }

 private:
  void add_to_checksums(std::span<const std::byte> records) {
    part_hash_.add_bytes(records);
    while (!records.empty()) {
      const size_t free_row_count = block_row_count_ - part_.row_count() % block_row_count_;
      const size_t row_count = std::min(free_row_count, records.size() / record_bytes_);
      block_hash_.add_bytes(records.first(row_count * record_bytes_));
      records = records.subspan(row_count * record_bytes_);
      part_.set_row_count(part_.row_count() + row_count);
      if (row_count == free_row_count) finish_block();
    }
  }

  void finish_block() { part_.add_block_checksums(std::exchange(block_hash_, {}).get_value()); }

  Status check_finite(std::span<const std::byte> records) const {
    if (spec_.value_type() != pb::FLOAT32 || records.empty()) return {};
    const std::byte* const row =
        find_non_finite_row(layout_, records.subspan(kKeyBytes), record_bytes_);
    if (row == nullptr) return {};
    return make_error(kValueNotFinite,
                      "training diverged: key {} of table {} has a value or an optimizer state "
                      "that is not finite",
                      load_unaligned<uint64_t>(row - kKeyBytes), spec_.name());
  }

  base::IncrementalHash part_hash_;
  base::IncrementalHash block_hash_;
  object_store::Directory& directory_;
  Totals& totals_;
  const pb::TableSpec& spec_;
  protocol::RowLayout layout_;
  size_t record_bytes_;
  size_t block_row_count_;
  pb::ModelPart part_;
  std::unique_ptr<object_store::FileWriter> file_;
};

ShardWriter::ShardWriter(object_store::Directory& directory, const TableSpecs& tables,
                         protocol::ShardId shard, std::string name_suffix, bool keeps_all_rows)
    : directory_(directory),
      tables_(tables),
      shard_(shard),
      name_suffix_(std::move(name_suffix)),
      keeps_all_rows_(keeps_all_rows) {}

ShardWriter::~ShardWriter() = default;

Status ShardWriter::append_records(uint32_t table_index, std::span<std::byte> records) {
  if (std::cmp_greater_equal(table_index, tables_.size())) {
    return make_error(ErrorCode::kDataLoss, "table_index is {}; expected less than {}", table_index,
                      tables_.size());
  }
  const pb::TableSpec& spec = tables_[static_cast<int>(table_index)];
  const protocol::RowLayout layout = make_part_layout(spec);
  const size_t record_bytes = get_record_bytes(layout);
  if (records.size() % record_bytes != 0) {
    return make_error(ErrorCode::kDataLoss, "got {} bytes of table {}; expected a multiple of {}",
                      records.size(), spec.name(), record_bytes);
  }
  std::vector<std::byte> omitted_records;
  records =
      keep_exported_records(spec, layout, records, keeps_all_rows_ ? &omitted_records : nullptr);
  RETURN_IF_ERROR(append_to_part(table_index, records));
  return append_to_part(tables_.size() + table_index, omitted_records);
}

Status ShardWriter::append_to_part(uint32_t part_index, std::span<const std::byte> records) {
  if (records.empty()) return {};
  std::unique_ptr<PartWriter>& writer = parts_[part_index];
  if (!writer) {
    writer = std::make_unique<PartWriter>(
        directory_, tables_[static_cast<int>(part_index) % tables_.size()],
        make_part_name(part_index, tables_.size(), shard_, name_suffix_), shard_, totals_);
  }
  return writer->append_records(records);
}

Status ShardWriter::finish_tables_before(uint32_t table_index) {
  const uint32_t table_count = tables_.size();
  for (; finished_table_count_ < std::min(table_index, table_count); ++finished_table_count_) {
    for (const uint32_t index : {finished_table_count_, table_count + finished_table_count_}) {
      const auto part = parts_.find(index);
      if (part != parts_.end()) RETURN_IF_ERROR(part->second->finish().status());
    }
  }
  return {};
}

void ShardWriter::abort_uploads() {
  for (const auto& [index, writer] : parts_) writer->abort_upload();
}

Result<std::vector<pb::ModelPart>> ShardWriter::finish() {
  std::vector<pb::ModelPart> parts(keeps_all_rows_ ? 2 * tables_.size() : tables_.size());
  for (const auto& [index, writer] : parts_) {
    ASSIGN_OR_RETURN(parts[index], writer->finish());
  }
  return parts;
}

}  // namespace spotps::table
