#pragma once

#include <string>

#include "models/store/model.pb.h"
#include "object_store/directory.h"
#include "submit/snapshots/snapshot.pb.h"

// The files that describe a snapshot; see docs/model-format.md. model.json is written last, and has
// the checksum of job.pb, which has those of all-rows.json and commits.tsv.
namespace spotps::submit {

struct SnapshotContents {
  pb::JobSpec spec;  // Its workload is not packed.
  pb::JobTotals totals;
  // Its tables are the result of export_shards for a snapshot.
  pb::ModelMetadata all_rows;
  std::string commit_history;
};

// Completes the snapshot whose parts are in directory.
Status write_snapshot_files(object_store::Directory& directory, const SnapshotContents& contents);

// These return kDataLoss or kNotFound, naming the file, if the snapshot is corrupt, and
// kFailedPrecondition if it has a later format.

// Returns protocol::get_original_job_id of the snapshot's job.
Result<uint64_t> read_original_job_id(const std::string& location,
                                      const object_store::RetryPolicy& retry);

// Verifies everything but the parts. Returns the snapshot's job, with the restore and the load
// units of a job that continues it.
Result<pb::JobSpec> read_snapshot_job(const std::string& location,
                                      const object_store::RetryPolicy& retry);

// Checks the size of every part, and the checksums of up to max_block_count random blocks, in
// bounded memory. spec is the result of read_snapshot_job.
Status verify_snapshot_rows(const pb::JobSpec& spec, uint64_t max_block_count,
                            const object_store::RetryPolicy& retry);

}  // namespace spotps::submit
