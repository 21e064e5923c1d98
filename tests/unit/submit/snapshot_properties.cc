#include "unit/submit/snapshot_properties.h"

#include <google/protobuf/util/message_differencer.h>

#include <fstream>

#include "coordinator/job/job_validation.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "protocol/table_spec.h"
#include "table/part_format.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

// Overwrites or extends text from an offset that the first two bytes give, or truncates it there.
std::string patch_text(std::string text, std::string_view bytes) {
  const size_t offset =
      table::load_unaligned<uint16_t>(std::as_bytes(std::span(bytes)).data()) % (text.size() + 1);
  bytes.remove_prefix(sizeof(uint16_t));
  return text.replace(offset, bytes.empty() ? text.size() : bytes.size(), bytes);
}

}  // namespace

ExampleSnapshot::ExampleSnapshot(std::string directory)
    : directory_path_(std::move(directory)),
      directory_(*object_store::open_directory(directory_path_)) {
  pb::JobSpec& spec = contents_.spec;
  spec.set_job_id(7);
  spec.set_partition_count(2);
  spec.set_clock_count(5);
  spec.set_staleness_bound(2);
  spec.set_shard_count(1);
  spec.set_server_count(2);
  *spec.add_tables() = *protocol::parse_table_spec("rows:float32:2:adagrad");
  spec.mutable_tables(0)->set_admission_count(2);
  contents_.totals.mutable_training()->set_example_count(40);
  contents_.commit_history = "1\t0\t11\n0\t0\t12\n1\t1\t13\n0\t3\t14\n";

  const protocol::RowLayout layout = protocol::make_row_layout(spec.tables(0));
  table::ShardWriter writer(*directory_, spec.tables(), 0, "", /*keeps_all_rows=*/true);
  for (uint8_t key = 0; key < 3; ++key) {
    std::vector<std::byte> record(table::get_record_bytes(layout));
    record[0] = std::byte{key};
    protocol::write_row_metadata(layout, {.missing_occurrence_count = key},
                                 &record[table::kKeyBytes]);
    SPOTPS_CHECK(writer.append_records(0, record).ok());
  }
  contents_.all_rows.set_shard_count(1);
  const std::vector<pb::ModelPart> parts = *writer.finish();
  for (const pb::ModelPart& part : parts) {
    pb::ModelTable& table = *contents_.all_rows.add_tables();
    *table.mutable_spec() = spec.tables(0);
    *table.add_parts() = part;
    table.set_row_count(part.row_count());
  }
  SPOTPS_CHECK(write_snapshot_files(*directory_, contents_).ok());
}

Result<pb::JobSpec> ExampleSnapshot::read_job() const {
  ASSIGN_OR_RETURN(pb::JobSpec spec, read_snapshot_job(directory_path_, {}));
  RETURN_IF_ERROR(verify_snapshot_rows(spec, UINT64_MAX, {}));
  return spec;
}

void ExampleSnapshot::check_mutation(std::string_view bytes) {
  if (bytes.size() < 3) return;
  const std::vector<std::string> names = *directory_->list_names();
  const size_t target = static_cast<uint8_t>(bytes[0]) % (names.size() + 2);
  bytes.remove_prefix(1);
  if (target >= names.size()) {
    SnapshotContents contents = contents_;
    if (target == names.size()) {
      contents.commit_history = patch_text(contents.commit_history, bytes);
    } else if (!contents.spec.ParseFromString(
                   patch_text(contents.spec.SerializeAsString(), bytes)) ||
               contents.spec.tables_size() != contents_.spec.tables_size()) {
      return;
    }
    return check_changed_contents(contents);
  }
  const pb::JobSpec expected_spec = *read_job();
  const std::string text = *directory_->read_file(names[target]);
  std::ofstream(directory_->locate_file(names[target])) << patch_text(text, bytes);
  const Result<pb::JobSpec> spec = read_job();
  SPOTPS_CHECK(!spec.ok() ||
               google::protobuf::util::MessageDifferencer::Equals(*spec, expected_spec));
  SPOTPS_CHECK(!spec.ok() || names[target].ends_with(".json") || patch_text(text, bytes) == text);
  std::ofstream(directory_->locate_file(names[target])) << text;
}

void ExampleSnapshot::check_changed_contents(const SnapshotContents& contents) {
  if (!write_snapshot_files(*directory_, contents).ok()) return;
  if (const auto spec = read_job(); spec.ok() && coordinator::validate_job_spec(*spec).ok()) {
    pb::LogRecord record;
    *record.mutable_job_created() = *spec;
    protocol::JobState state;
    state.apply_record(record);
    protocol::visit_restored_units(
        *spec, 0, [&](protocol::UnitId unit) { SPOTPS_CHECK(state.is_committed(unit)); });
  }
  SPOTPS_CHECK(write_snapshot_files(*directory_, contents_).ok());
}

}  // namespace spotps::submit
