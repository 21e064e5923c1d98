#!/usr/bin/env python3
"""Breaks each safety rule on purpose and verifies that the simulation catches it.

Works on a temporary copy of the tracked files. Exits 0 if every mutation is caught.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent


@dataclass(frozen=True)
class Mutation:
    name: str
    path: str
    original: str
    replacement: str
    flag: str = ""  # The option of `simulate` that selects the kind of run.


MUTATIONS = [
    Mutation(
        "lease check: a revoked attempt is acknowledged",
        "src/coordinator/job/commit_service.cc",
        "if (outcome == protocol::AttemptOutcome::kCommitted) {",
        "if (outcome != protocol::AttemptOutcome::kUndecided) {",
    ),
    Mutation(
        "lease check: a second attempt keeps its lease",
        "src/coordinator/scheduler/scheduler.cc",
        "attempts_.revoke_run(attempt.units.begin);",
        "",
    ),
    Mutation(
        "upload: a replica that lags behind the seal",
        "src/server/services/export_service.cc",
        "std::max(shard.sealed_index(), replicas_.get_log().get_base_index())",
        "replicas_.get_log().get_base_index() / 2",
    ),
    Mutation(
        "upload: a part's name is reused",
        "src/server/services/export_service.cc",
        "context_.generate_random()",
        "0",
    ),
    Mutation(
        "saving a row for a cursor before its update",
        "src/table/table_cursor.cc",
        "std::memcpy(row, saved.data(), stride);",
        "",
    ),
    Mutation(
        "a task on the rows follows the sweep of the slices before it",
        "src/server/replication/shard_executor.cc",
        "    sweep_.finish();",
        "    if (next != end) std::exchange(next->row_task, [](auto&) {})(*rows_);"
        "sweep_.finish();",
    ),
    Mutation(
        "runs: a ready run is granted although some of its units are leased or committed",
        "src/coordinator/scheduler/worker_queues.cc",
        "get_assignees().covers(run.units)",
        "get_assignees().overlaps(run.units)",
    ),
    Mutation(
        "assignments: units that a worker has dropped stay assigned to it",
        "src/coordinator/scheduler/held_units_tracker.cc",
        "move_units(released_units, worker.id, kNoWorker, {})",
        "move_units(released_units, worker.id, worker.id, {})",
    ),
    Mutation(
        "runs: the commit record covers only the first unit",
        "src/coordinator/job/commit_service.cc",
        "commit.set_further_unit_count(lease.unit_count - 1);",
        "",
    ),
    Mutation(
        "read wait",
        "src/server/services/pull_service.cc",
        ".min_clock >= bound.required_min_clock",
        ".min_clock >= protocol::kLoadClock",
    ),
    Mutation(
        "read wait for the reader's own commit",
        "src/server/services/pull_service.cc",
        "prefix.index >= bound.required_index &&",
        "",
    ),
    Mutation(
        "read wait of a validation unit",
        "src/server/services/pull_service.cc",
        "get_training_clock_count(spec)",
        "get_training_clock_count(spec) + 1",
    ),
    Mutation(
        "a read overtakes the updates of a clock that it requires",
        "src/server/services/pull_service.cc",
        "!meets_bound(*prefix, bound_)",
        "prefix->index < bound_.required_index",
    ),
    Mutation(
        "a read overtakes the reader's own commit",
        "src/server/services/pull_service.cc",
        "!meets_bound(*prefix, bound_)",
        "prefix->min_clock < bound_.required_min_clock",
    ),
    Mutation(
        "closing a window as soon as the bound requires",
        "src/server/replication/apply_round.cc",
        "if (batch.window_number > previous_window_number) {",
        "if (batch.window_number > previous_window_number && batch.window_number != 1) {",
    ),
    Mutation(
        "encoding a row again after its step",
        "src/table/shard_rows.cc",
        "drop_encoded_rows(table);\n    break;",
        "break;",
    ),
    Mutation(
        "queuing the operations on windowed tables behind a step",
        "src/table/sweep.cc",
        "if (deferred_step_count_ > 0 &&",
        "if (deferred_step_count_ > 0 && operation.reply == nullptr &&",
    ),
    Mutation(
        "a scan's wait for a step",
        "src/server/replication/shard_executor.cc",
        "if (sweep_.get_deferred_step_count() > 0) break;",
        "",
    ),
    Mutation(
        "keeping an open window across a checkpoint or shard copy",
        "src/table/shard_rows.cc",
        "copy_batch);\n  return {};",
        "copy_batch);\n  tables_.at(table).window_hashes.clear();\n  return {};",
    ),
    Mutation(
        "tracking the rows that a delta needs",
        "src/table/shard_rows.cc",
        "target.changes.add_hashes(batch.hashes);",
        "target.changes.add_hashes(batch.hashes.subspan(1));",
    ),
    Mutation(
        "fdatasync",
        "src/server/storage/wal_directory.cc",
        "return stream.writer.sync_file();",
        "return {};",
    ),
    Mutation(
        "map version check",
        "src/coordinator/job/commit_service.cc",
        "request.map_version() != log_.get_pending_state().get_shard_map().version()",
        "request.map_version() == 0",
    ),
    Mutation(
        "incarnation bump",
        "src/protocol/shard_map.cc",
        "      replica.set_synced(false);\n    }\n  }\n  map.set_version(map.version() + 1);",
        "      replica.set_synced(false);\n    }\n  }",
    ),
    Mutation(
        "keeping undecided slices across a checkpoint",
        "src/server/replication/storage_manager.cc",
        "\n  staged.collect_segments(segments);",
        "",
    ),
    Mutation(
        "log-only replica: the WAL releases its slices",
        "src/server/replication/storage_manager.cc",
        "\n  staged.collect_segments(segments);",
        "\n  staged.collect_segments(segments, /*includes_log_only=*/false);",
    ),
    Mutation(
        "a replica's tasks run in the order of its queue",
        "src/server/replication/shard_executor.cc",
        "queued_entries_.push_back(std::move(entry));",
        "queued_entries_.insert(queued_entries_.begin(), std::move(entry));",
    ),
    Mutation(
        "a scan follows the batches that are queued on its replica",
        "src/server/replication/shard_executor.cc",
        "executor_->queue_task(std::move(open_cursor));",
        "open_cursor(*executor_->rows_);",
    ),
    Mutation(
        "keeping a stage until all its replicas have applied it",
        "src/server/replication/replica_set.cc",
        "if (index > common_index) {",
        "if (index > last_index) {",
    ),
    Mutation(
        "proof of leadership before a worker joins",
        "src/coordinator/job/worker_sessions.cc",
        "log_.call_when_durable([=, this] { confirm_session(connection); });",
        "session.may_join = true;",
    ),
    Mutation(
        "new term at a pause",
        "src/coordinator/log/log_writer.cc",
        "  append(std::move(record));\n  start_term();",
        "  append(std::move(record));",
    ),
    Mutation(
        "keeping a paused job's files",
        "src/protocol/job_state.cc",
        "fields_.set_phase(pb::PHASE_PAUSED);",
        'end_job(pb::PHASE_PAUSED, "");',
    ),
    Mutation(
        "keeping an unknown job's files",
        "src/server/job_directories.cc",
        "!job_ids.contains(*job_id)",
        "(!job_ids.contains(*job_id) && *job_id % 2 != 0)",
    ),
    Mutation(
        "remembering ended jobs",
        "src/protocol/job_state.cc",
        "*created.fields_.mutable_ended_job_ids() = fields_.ended_job_ids();",
        "",
    ),
    Mutation(
        "refusing an ended job's ID",
        "src/coordinator/job/operator_service.cc",
        "!pending_state.has_job_ended(spec.job_id())",
        "pending_state.get_spec().job_id() != spec.job_id()",
    ),
    Mutation(
        "a server answers the requests for another server",
        "src/server/server_node.cc",
        "request.server_name().empty() ||",
        "true ||",
    ),
    Mutation(
        "a server deletes the files of every shard that it does not hold",
        "src/server/replication/storage_manager.cc",
        "has_verified_replicas(protocol::ShardId shard) const {",
        "has_verified_replicas(protocol::ShardId shard) const { return true;",
    ),
    Mutation(
        "status: a shard with an unsynced replica never counts as under-replicated",
        "src/coordinator/cluster/replica_status.cc",
        "is_well_placed && is_rebalancing &&\n"
        "        std::ranges::all_of(shard.retired_server_ids(), is_available)",
        "is_well_placed && (is_rebalancing || true)",
        flag="--combined",
    ),
    Mutation(
        "fdatasync of a delta",
        "src/server/storage/checkpoint_directory.cc",
        "RETURN_IF_ERROR(writer.sync_file());",
        "if (!get_shard_files(shard).unfinished.is_delta) RETURN_IF_ERROR(writer.sync_file());",
        flag="--combined",
    ),
    Mutation(
        "a merge removes the deltas before its base is durable",
        "src/server/storage/checkpoint_directory.cc",
        "unfinished.position = position;",
        "if (!is_delta) RETURN_IF_ERROR(remove_deltas_before(shard, UINT64_MAX));"
        "unfinished.position = position;",
        flag="--combined",
    ),
    Mutation(
        "etcd: a new member votes at once",
        "src/etcd/etcd_client.h",
        "request.set_is_learner(true);",
        "",
        flag="--membership",
    ),
    Mutation(
        "etcd: a restarted member keeps its identity",
        "src/etcd/supervisor/cluster_join.cc",
        "RETURN_IF_ERROR(remove_own_member(quorum, member, count_voters(list)));",
        "etcd_pb::MemberAddResponse same; *same.mutable_members() = list.members();"
        "*same.mutable_member() = member; return same;",
        flag="--membership",
    ),
    Mutation(
        "etcd: a bootstrap takes any log",
        "src/etcd/supervisor/log_selection.cc",
        "*std::ranges::max_element(reports, {}, get_rank)",
        "*std::ranges::max_element(reports, {}, [&](auto& e) { return get_rank(e).first; })",
        flag="--membership",
    ),
    Mutation(
        "etcd: one log is used without `spotps recover`",
        "src/etcd/supervisor/log_selection.cc",
        "if (is_accepted) return {};",
        "return {};",
        flag="--membership",
    ),
    Mutation(
        "etcd: a bootstrap does not wait for a silent coordinator",
        "src/etcd/supervisor/peer_client.cc",
        "if (state_.get_lost_addresses().contains(address)) continue;",
        "continue;",
        flag="--membership",
    ),
    Mutation(
        "etcd: a bootstrap does not wait for the inspection of every log",
        "src/etcd/supervisor/log_selection.cc",
        "if (!report.is_inspected()) {",
        "if (false) {",
        flag="--membership",
    ),
    Mutation(
        "etcd: a log with a partial import is used",
        "src/etcd/supervisor/log_inspection.cc",
        "if (!records.is_initialized()) {",
        "if (false) {",
        flag="--membership",
    ),
    Mutation(
        "etcd: a start deletes the earlier directories",
        "src/etcd/supervisor/member_directories.cc",
        "if (directory.is_voter) continue;",
        "",
        flag="--membership",
    ),
    Mutation(
        "etcd: a write is acknowledged before its commit index is stored",
        "src/etcd/durable_client.cc",
        "if (header.revision() > flushed_revision_) {",
        "if (false) {",
        flag="--membership",
    ),
    Mutation(
        "etcd: a single voter acknowledges writes",
        "src/etcd/membership_records.h",
        "kMinVoterCount = 2;",
        "kMinVoterCount = 1;",
        flag="--membership",
    ),
    Mutation(
        "etcd: a dead learner is never removed",
        "src/etcd/supervisor/cluster_join.cc",
        "if (learner_timer_.get_silent_time(member_.host.now()) < learner_timeout_) {",
        "if (true) {",
        flag="--membership",
    ),
    Mutation(
        "etcd: a disk joins another cluster",
        "src/etcd/supervisor/peer_client.cc",
        "if (identity_.is_of_other_cluster(*records)) continue;",
        "",
        flag="--membership",
    ),
    Mutation(
        "etcd: a disk starts another cluster",
        "src/etcd/supervisor/log_selection.cc",
        "report.has_log() && report.log().records().cluster_id() != cluster_id,",
        "cluster_id == 0,",
        flag="--membership",
    ),
]


def copy_tracked_files(target_directory: Path) -> None:
    listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
    for name in filter(None, listing.split("\0")):
        (target_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, target_directory / name)


def find_failure(tree: Path, seed_count: int, job_count: int, flag: str) -> str | None:
    """Builds and runs the simulation, and returns the first failing seed's line."""
    build = ["cmake", "--build", "build", "--target", "simulate", "-j", str(job_count)]
    subprocess.run(build, cwd=tree, check=True, stdout=subprocess.DEVNULL)
    options = [f"--count={seed_count}", f"--threads={job_count}", "--max-failures=1"]
    options += [flag] if flag else []
    result = subprocess.run([tree / "build/simulate", *options], capture_output=True, text=True)
    return result.stdout.splitlines()[0] if result.returncode != 0 else None


def check_mutation(tree: Path, mutation: Mutation, seed_count: int, job_count: int) -> bool:
    path = tree / mutation.path
    source = path.read_text()
    if source.count(mutation.original) != 1:
        sys.exit(f"{mutation.path}: expected one occurrence of {mutation.original!r}")
    path.write_text(source.replace(mutation.original, mutation.replacement))
    failure = find_failure(tree, seed_count, job_count, mutation.flag)
    path.write_text(source)
    print(f"{mutation.name}: {'caught by ' + failure if failure else 'NOT CAUGHT'}", flush=True)
    return failure is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20_000, help="most seeds for each mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="cores to use")
    parser.add_argument("--match", default="", help="only the mutations whose name has this text")
    arguments = parser.parse_args()
    mutations = [mutation for mutation in MUTATIONS if arguments.match in mutation.name]
    if not mutations:
        sys.exit(f"--match is {arguments.match!r}, which no mutation's name contains")
    with tempfile.TemporaryDirectory(prefix="spotps-mutations-") as directory:
        tree = Path(directory)
        copy_tracked_files(tree)
        configure = ["cmake", "-B", "build", "-G", "Ninja", "-DSPOTPS_BUILD_TESTS=ON"]
        subprocess.run(configure, cwd=tree, check=True, stdout=subprocess.DEVNULL)
        for flag in sorted({mutation.flag for mutation in mutations}):
            if failure := find_failure(tree, arguments.seeds, arguments.jobs, flag):
                sys.exit(f"the unmodified code fails: {failure}")
        caught = [check_mutation(tree, m, arguments.seeds, arguments.jobs) for m in mutations]
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
