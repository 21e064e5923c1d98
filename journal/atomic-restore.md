# Replacing a job in one log record

In 0.5.0 `--restore` cancelled the job, and submitted its successor later. Whatever happened in between lost work: a
[queued job](bugs/queued-job-discards-restore.md), a [refusal](bugs/refused-restore-cancels-job.md), or the submitter's death.

## The record

| Option | Outcome |
|---|---|
| Keep two requests, and check everything before the first | Not built. It leaves the queue and the killed submitter. |
| A cancellation that carries its successor, which the coordinator then creates | Not built. The state would hold two specifications of up to 768 KiB, and a transaction has 1,400 KiB. |
| `job_created` cancels an unfinished job that it continues | Chosen. It replaces the log with a base state, as every creation does, so no stored format changes. |

The request needs no new field: `previous_job_id` names the unfinished job, and `Restore.previous_job_ids` contains it.

Over 40 expressions in the coordinator read the pending state, and many index its shard map with the old job's server IDs. So until the record is
durable, `LogWriter::get_pending_state` shows only the old job's cancellation, a state that they already handle. Servers then see what a
lagging server always could: a base state in which their job has ended and another has begun. The simulation's restores take this path.

## Who may delete what

Jobs on different clusters share only their output, so that is where a restore leaves its evidence: `restored-by-jobID` in the snapshot,
written directly before the submission. Once the successor has rotated that snapshot away, its own snapshots are the evidence.

Giving each job its own copies was not built. A restore would copy all converted input, and would still need the snapshot kept.

A restore that is killed between the marker and the submission leaves the marker. The cost is that a cancellation then keeps files until the
next publication. A replacement on the same cluster writes its marker after the submission, because the log names the successor.

## Failed requests

`SPOTPS_ALL_STORE_FAULTS=1 pytest tests/cluster/snapshots/test_store_faults.py` fails each of the submitter's requests in turn, for an `integer` job
with its input and output in a mock store. A submission, a resume, a restore and a replacement, each with its publication, made 221 requests.

| Fault | Exit status 0 | Exit status 1, or killed |
|---|---|---|
| 403 | 137 | 84 |
| 404 without an error code | 135 | 86 |
| 500 | 221 | 0 |
| 400 `RequestTimeout` | 221 | 0 |
| SIGKILL | 0 | 221 |

In all 1,105 runs the command or its repetition published the exact model, and kept the job or the snapshot that it should continue.
The suite runs 20 of them. Requests that never get an answer, and those for `--validation` and `--init-model`, are not among them.
