#include "submit/snapshots/snapshot_files.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "models/store/load_units.h"
#include "models/workload.h"
#include "protocol/restored_job.h"
#include "submit/export/commit_history.h"
#include "submit/output/job_output.h"
#include "submit/resume/input_check.h"

namespace spotps::submit {
namespace {

constexpr uint32_t kRecordFormatVersion = 1;
constexpr const char* kRecordName = "job.pb";
// In the job_settings of model.json.
constexpr const char* kRecordChecksumSetting = "snapshot-checksum";
// Each holds one block of a part.
constexpr int kVerificationThreadCount = 32;

std::string format_checksum(std::string_view bytes) {
  return fmt::format("{:016x}", base::hash_bytes(bytes));
}

Status make_checksum_error(const object_store::Directory& directory, const char* name) {
  return make_error(ErrorCode::kDataLoss, "{} does not have its recorded checksum",
                    directory.locate_file(name));
}

// Whoever can read the output must not learn the passwords and signatures of the input. The command
// that restores the job has them.
Status redact_workload(pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  for (const bool is_validation : {false, true}) {
    for (pb::InputFile* const file : list_mutable_files(workload, is_validation)) {
      file->set_location(object_store::redact_location(file->location()));
    }
  }
  spec.set_workload(workload.SerializeAsString());
  return {};
}

Result<pb::SnapshotRecord> read_record(const models::ModelFiles& model) {
  ASSIGN_OR_RETURN(const std::string bytes, model.directory->read_file(kRecordName));
  const auto checksum = model.metadata.job_settings().find(kRecordChecksumSetting);
  pb::SnapshotRecord record;
  if (checksum == model.metadata.job_settings().end() ||
      checksum->second != format_checksum(bytes) || !record.ParseFromString(bytes)) {
    return make_checksum_error(*model.directory, kRecordName);
  }
  if (record.format_version() == kRecordFormatVersion) return record;
  return make_error(
      ErrorCode::kFailedPrecondition, "{} has format_version {}; this version of spotps reads {}",
      model.directory->locate_file(kRecordName), record.format_version(), kRecordFormatVersion);
}

// The counts only estimate the memory of a restored job, whose specification must stay small.
void add_row_counts(const pb::ModelMetadata& all_rows, pb::JobSpec& spec) {
  constexpr size_t kMaxCountedTableCount = 256;
  std::vector<std::pair<uint64_t, int>> sizes;  // The number of values, and the table's index.
  const auto count_rows = [&](int index) {
    return all_rows.tables(index).row_count() +
           all_rows.tables(index + spec.tables_size()).row_count();
  };
  sizes.reserve(spec.tables_size());
  for (int index = 0; index < spec.tables_size(); ++index) {
    sizes.emplace_back(count_rows(index) * spec.tables(index).dimension(), index);
  }
  std::ranges::sort(sizes, std::greater());
  sizes.resize(std::min(sizes.size(), kMaxCountedTableCount));
  for (const auto& [size, index] : sizes) {
    (*spec.mutable_restore()->mutable_row_counts())[spec.tables(index).name()] = count_rows(index);
  }
}

Status add_rows(const pb::SnapshotRecord& record, const object_store::Directory& directory,
                const object_store::RetryPolicy& retry, pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const models::ModelFiles rows,
                   models::find_model_files(models::get_load_location(spec), retry));
  const auto& tables = rows.metadata.tables();
  if (models::identify_model(rows.metadata) != record.rows_identity() ||
      !models::has_block_checksums(rows.metadata) || tables.size() != 2 * spec.tables_size()) {
    return make_checksum_error(directory, models::kAllRowsManifestName);
  }
  pb::Restore& restore = *spec.mutable_restore();
  for (int index = 0; index < tables.size(); ++index) {
    if (!google::protobuf::util::MessageDifferencer::Equals(
            tables[index].spec(), spec.tables(index % spec.tables_size()))) {
      return make_checksum_error(directory, models::kAllRowsManifestName);
    }
  }
  add_row_counts(rows.metadata, spec);
  restore.set_rows_identity(record.rows_identity());
  spec.set_load_unit_count(models::count_load_units(rows.metadata));
  return {};
}

Status add_units(const pb::SnapshotRecord& record, object_store::Directory& directory,
                 pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const std::string history, directory.read_file(kCommitHistoryName));
  if (base::hash_bytes(history) != record.history_checksum()) {
    return make_checksum_error(directory, kCommitHistoryName);
  }
  pb::Restore& restore = *spec.mutable_restore();
  restore.set_history_bytes(history.size());
  restore.set_history_checksum(record.history_checksum());
  restore.set_totals(record.totals().SerializeAsString());
  const Result<protocol::IntervalSet> units = parse_commit_history(spec, history);
  if (units.ok()) {
    for (const uint64_t length : units->encode()) restore.add_committed_unit_runs(length);
  }
  const Status status = units.ok() ? protocol::validate_restore(spec) : units.status();
  if (status.ok()) return {};
  return make_error(ErrorCode::kDataLoss, "{}: {}", directory.locate_file(kCommitHistoryName),
                    status.message());
}

}  // namespace

Status write_snapshot_files(object_store::Directory& directory, const SnapshotContents& contents) {
  pb::ModelMetadata metadata = contents.all_rows;
  metadata.set_format_version(models::kModelFormatVersion);
  pb::SnapshotRecord record;
  record.set_format_version(kRecordFormatVersion);
  *record.mutable_spec() = contents.spec;
  RETURN_IF_ERROR(redact_workload(*record.mutable_spec()));
  *record.mutable_totals() = contents.totals;
  record.set_rows_identity(models::identify_model(metadata));
  record.set_history_checksum(base::hash_bytes(contents.commit_history));
  const std::string record_bytes = record.SerializeAsString();
  RETURN_IF_ERROR(directory.write_file(kCommitHistoryName, contents.commit_history));
  RETURN_IF_ERROR(directory.write_file(kRecordName, record_bytes));
  RETURN_IF_ERROR(
      directory.write_file(models::kAllRowsManifestName, models::format_model_metadata(metadata)));
  RETURN_IF_ERROR(check_parts_exist(directory, metadata));
  const int table_count = contents.spec.tables_size();
  metadata.mutable_tables()->DeleteSubrange(table_count, table_count);
  (*metadata.mutable_job_settings())[kRecordChecksumSetting] = format_checksum(record_bytes);
  return directory.write_file(models::kManifestName, models::format_model_metadata(metadata));
}

Result<pb::JobSpec> read_snapshot_job(const std::string& location,
                                      const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(const models::ModelFiles model, models::find_model_files(location, retry));
  ASSIGN_OR_RETURN(const pb::SnapshotRecord record, read_record(model));
  pb::JobSpec spec = record.spec();
  pb::Restore restore;
  *restore.mutable_previous_job_ids() = spec.restore().previous_job_ids();
  *restore.mutable_deleted_job_ids() = spec.restore().deleted_job_ids();
  restore.set_location(location);
  *spec.mutable_restore() = std::move(restore);
  RETURN_IF_ERROR(add_rows(record, *model.directory, retry, spec));
  RETURN_IF_ERROR(add_units(record, *model.directory, spec));
  return spec;
}

Result<uint64_t> read_original_job_id(const std::string& location,
                                      const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(const models::ModelFiles model, models::find_model_files(location, retry));
  ASSIGN_OR_RETURN(const pb::SnapshotRecord record, read_record(model));
  return protocol::get_original_job_id(record.spec());
}

Status verify_snapshot_rows(const pb::JobSpec& spec, uint64_t max_block_count,
                            const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(const models::LoadUnits units,
                   models::LoadUnits::open_for_load(models::get_load_location(spec), spec, retry));
  if (units.get_unit_count() > max_block_count) {
    ASSIGN_OR_RETURN(const auto directory,
                     object_store::open_directory(spec.restore().location(), retry));
    RETURN_IF_ERROR(check_parts_exist(*directory, units.get_metadata()));
  }
  return base::run_parallel_tasks(std::min<uint64_t>(units.get_unit_count(), max_block_count),
                                  kVerificationThreadCount, [&](uint64_t index) {
                                    if (retry.stop_token.stop_requested())
                                      return Status(ErrorCode::kAborted, "interrupted");
                                    return units.read_unit(index).status();
                                  });
}

}  // namespace spotps::submit
