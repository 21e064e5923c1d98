# Snapshots of a running job

Two lost server disks, or three lost coordinator disks, cost a job all its work: nothing left the cluster before the seal. The servers'
checkpoints do not help. Each shard's is at another log index, and a model file omits the unadmitted keys.

## Decisions

Only the chosen option of each was built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| The index | A log record names one replica of each shard, which ends a round there and starts a copy-on-write scan | A future index without a record races with the log. Scanning both replicas would survive a server's death, at twice the cost of every snapshot. |
| A slow store | The scan keeps the changed rows in memory, and is given up at half of the free memory | Spooling to the server's disk needs room for half of its rows again, and writes them twice. |
| The files | A model, and a second manifest that adds the omitted rows | With all rows in one part, every reader would have to filter, NumPy included. |
| The restore | A new job whose specification has the committed units as runs, and whose load units are the snapshot's blocks | Replaying the history into etcd needs pages of records, and a phase before the load. |
| Corruption | The submitter reads the whole snapshot before it submits | Checking only during the load saves a read, but `--restore` would already have cancelled the job, and the workers would exit with the failed restore. |
| The old attempts | Read from any snapshot of the job, by the checksum of their prefix | A file of their own could leak, or be lost by itself. |

`--restore` cancels with a reason of its own. After a plain cancel, the old submitter would delete the snapshots, and a crash before the
submission would leave a job that counts as discarded.

## What the checks found

- **The window.** Its number follows `min_clock`, which is -1 during a load, so the last load unit would take a step with the open sums.
  The number now stays at the restored one. This was found by reading; a cluster test compares Adam and Muon rows bit for bit.
- **Attempt IDs.** 24 of the first 900 seeds of `simulate --snapshots` reported a rejected attempt in the model. A job restored in the same
  term started at the same ID as its predecessor, so one ID named a restored commit and a new attempt. Its first ID now depends on its job ID.

## What a user's trial found

Deleting `cluster/` is how 0.4.0 discards a job, and the first restore used the rule of a resume, which tolerates changed input because the job still exists.

| After `cluster/` was deleted | First result | Now |
|---|---|---|
| `--data` had a new file | Exit status 0, and a model without its rows | A new job |
| `--data` had lost a file | The old job, with that file | A new job |
| `--init-model` was replaced, or its pattern had a later match | Exit status 0, and a continuation of the old model | A new job |
| `--worker-command` or a custom job's `--validation` had changed | The old job | A new job |
| A built-in model's `--validation` had changed | The job required the old rows | A restore, judged on the new rows |

The rule: a restore that nobody asked for must give the model that a new job would. Its cost is that a directory that grows during a job needs `--restore` after the cluster's loss;
the warning names the new file. The published model's input fingerprint would have been less code, but it includes modification times, so a new machine's copy of the input would have lost the snapshot.

`--init-model 'nights/**'` preferred a failed night's snapshot to every earlier published model. A repeated restore with `--job-id` exited with 1, because the model has the new job's ID. Both are fixed.

These found nothing:

- A truncated, empty or missing part, and an empty or missing `model.json`, in the newest snapshot.
- `--restore --queue` with another job in the queue. A second `--restore` on one local output is refused by its lock.
- A PyTorch job with `muon` and `adam` tables and `--validation`, killed under 0.4.0 in an open window, then resumed, killed and restored: its predictions equal those of an uninterrupted 0.4.0 job bit for bit.
- `lr`, `fm` and PyTorch models and binary input of 0.4.0 give the same predictions, and its `examples/deepfm.py` runs.
- `dcn` on 60,000 rows with a real column scaled by 1e-6 or 1e6, or all weights at 1e-9 or 1e9: the log-loss stays within 0.001 of 0.504, and `load_network` within 2e-6 of `predict`.
  Outliers of 1e9 in 0.2% of the rows give 0.510 on clean rows (`lr`: 0.588). `--learning-rate 10000` is rejected by the gate.

With a weight of 10,000 on 0.1% of the rows, `dcn` reaches an unweighted log-loss of 0.55 to 0.56, and 0.546 with float32 products, against 0.506 for `lr`. The cause was not isolated.

## Measurements

`benchmarks/snapshots --table-rows 50000000 --rows 8000000 --interval-seconds 1`, three runs: `dcn` with 0.9 billion parameters, synthetic
rows, 6 servers and 6 workers on one idle 32-core machine with one disk, two replicas and fdatasync. The embeddings were bfloat16; float16 has the same size.
Nine tenths of the rows are padding that no unit changes.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Training without snapshots | 26.1 s | 23.9 s | 27.2 s |
| With snapshots 1 s apart; their number | 55.9 s; 13 | 55.2 s; 12 | 62.2 s; 13 |
| Training lost to one snapshot | 2.3 s | 2.6 s | 2.7 s |
| Derived cost at 60 s | 3.8% | 4.4% | 4.5% |
| Derived cost at 600 s | 0.38% | 0.44% | 0.45% |
| Validation log-loss without and with | 0.4690, 0.4692 | 0.4680, 0.4695 | 0.4682, 0.4695 |

A snapshot took 1.3 to 5.6 s, against 1 s for an export, and cost most of that in training. Its direct writes and the deletion of its predecessor share the
disk with every server's fdatasync; that is the likely cause, and was not isolated. The log-loss was higher in all three runs with snapshots, by
up to 0.3%, at a duty of about 70%. The benchmark's third job, the restore, did not end within the time limit of those runs.

Narrow rows used to be widened in the parts. The earlier commit ran a shorter job, so its model has 10% fewer rows.

| | Wide parts | Narrow parts |
|---|---|---|
| Size of the initial model | 3.81 GB | 2.21 GB |
| Parallel copy of it (`dd`, direct, with fdatasync) | 2.0, 2.0, 4.4 s | 1.1, 0.9, 1.0 s |
| Export | 8.0, 7.9, 2.6 s | 0.95, 0.97, 0.97 s |
| Warm start | 2.7, 2.8, 3.4 s | 2.8, 2.8, 3.0 s |
| Peak memory of the submitter | 516 to 544 MiB | 512 to 519 MiB |

The export now runs at the rate of the copy. The two exports of 8 s came soon after the load, and probably shared the disk with its checkpoints.

The warm start writes two replicas, and reaches 64 to 76% of the rate of two copies, or 32 to 38% of one. Load units still travel and are logged as
float32, 7.6 GB in all, which the disk needs about that long for. An assignment of narrow rows would remove 42% of those bytes.

One run with 10 million rows and `--rows 200000`, on three shared cores, restored 225 of 250 units in a job of 6.3 s, with a log-loss of 0.48773 against
0.48771 without an interruption. The submitter had 127 MiB, and 391 MiB with the verification, whose 32 threads each hold a block.
`predict` gave the same output on that model of 429 MiB under an `RLIMIT_DATA` of 300 MB, from its copy in `$TMPDIR`. Its index still takes 6 bytes of memory for each row.
