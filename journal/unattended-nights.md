# Unattended nights

## Problem

Run from a scheduler, 0.2.0 published a model of bad labels that was worse than yesterday's, gave exit
status 1 for every outcome and for a repeated success, and exported the previous night's model when a
listing failed. A job whose submitter lost its disk could not be finished.

## Comparing with the previous model

The baseline is `0.9 * previous loss + 0.1 * constant's loss`. A row's difference from it is linear in
(1, label, loss, previous loss), so the gate's moment matrix grew from 3 x 3 to 4 x 4, with the same
margin for noise. A previous model without a gain sets no bar. It is scored on the new job's keys, so
that dropping a leaking column on purpose is not rejected. Its stored validation loss was no option:
that is of other rows, and one model's moved by 0.012 overnight in the test week, more than the limit.

`python3 -m benchmarks.quality.nights --real-data DIRECTORY` trains chains of seven sound nights, with
`lr` and `fm`:

| Input | Warm starts | Largest lost share | Rejected by this rule |
|---|---|---|---|
| Drifting generator; rare clicks; new IDs in 13 or all 39 fields | 60 | 0.00 | 0 |
| criteo-912k, frappe and ml-tag in 8 orders, validated on the night's last tenth or the test file | 192 | 0.00 | 0 |

The older comparison with the constant rejects four of these nights, all of ml-tag sorted by tag or
user and validated on the last tenth. 0.2.0 rejects the two of `lr` too; `fm` was not run there.

A wrong guess: fully shuffled labels should be the easiest case. In the test week they lost 0.02 of the
gain and were published, while half-shuffled ones lost 0.15, and a log without half of its clicks 0.73.
Probably the search, guided by clean validation rows, picks a rate that learns almost nothing. The gate
judges the model, not the labels.

The cost is a second read of the previous model after the export. Custom models are not compared,
because only their workers can score them.

## A repeated command

The model stores a fingerprint of the publishing command's options and one of its listing. Comparing
the manifest instead would inspect and convert the input on each repetition, and fail for a job that
was resumed beside a late file. The listing precedes the plan, so a race gives a refusal, never a
false success. It costs one more listing for each command.

## A pattern without a match

An error would need another command on the first night; a cold start would turn a mistyped pattern into
a worse model every night. The job starts cold only if the pattern will match its own model. A resumed
job finds its model by fingerprint, since a later one may match by then.

## Lost files of the submitter

Storing a long file list in several etcd values would change the log's format. The spec instead keeps
the workload without its files, and the command plans again and checks the new list against the stored
fingerprint. That fingerprint now covers sources, not converted copies.

## Smaller decisions

- Hashing a large local input whole would add a pass over it, so a sampled copy must keep its
  modification time, to whatever precision it has.
- NFS turns `flock` of a file into a server-side lock (flock(2)). The directory stays locked too, which
  excludes 0.2.0. No test has run on NFS.
- etcd 3.5.28 and 3.6 can reserve `Maintenance/Status` for root (etcd-io/etcd issues 21466 and 21663), so that
  refusal counts as a safe version.
