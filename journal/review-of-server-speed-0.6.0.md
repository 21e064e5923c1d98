# Review of the servers' speed changes for 0.6.0

An independent review of the servers in `f1e61f1c..6e5123dd`: [the embedding kernel and concurrent reads](server-cpu-time.md), [the parallel replay](replay-time.md) and repeated slice requests.
Of the later `8ea20d58`, it covers the replay of a damaged WAL. The verdicts are model-labelled, and those on [changed tests](loosened-tests.md) are listed separately.

**No run lost data, gave a wrong answer, crashed or hung.** One regression was found and fixed: [overlapping pulls delayed updates by seconds](bugs/overlapping-reads-starve-updates.md).

## Runs

Real processes on five cores of a machine with a load average of 100 to 220, and synthetic data. A kill is SIGKILL, so only `power_losses` tore unsynced writes. "Old" is `f1e61f1c`.

The custom job has 2 shards, 5 workers, 3 servers with 8 threads, and a checkpoint every 0.7 s. Its tables take additions, assignments, new keys, `windowed-add`, `adam`, and float16 embeddings with `wire=int2` and gradients from 1e-30 to 1e9.
Each unit pulls six times, and checks the staleness bound, and that each table of a shard has only whole commits. Each job's replicas were compared with `status --compare-replicas`.

| Job | Faults | Result |
|---|---|---|
| Custom; two new servers and an old one, three replicas | 13 kills of one or all servers, 6 with an empty disk | 19,000 reads correct; identical replicas; exact sums |
| Custom; a new server, an old one, and one under Valgrind, which hides AVX-512 | None | Identical replicas; exact sums |
| `dcn`; two new servers and an old one | 11 rounds of kills, 4 with further kills 0.1 to 1.2 s after the start | Identical replicas |
| `examples/deepfm.py` | 3 rounds of kills | Identical replicas; published |
| `integer --dense-rows`; replays of up to 220 MiB | 4 rounds of kills of all servers | Identical replicas; exact sums |
| `integer --dense-rows` and custom, at `8ea20d58` | 8 rounds of kills of all servers, with random bytes or up to 1 MiB of zeros in up to three WAL segments of one | Identical replicas; exact sums |
| `integer --dense-rows` and `dcn`, unfinished by 0.5.0 | 4 kills of everything during the recovery | Identical replicas; exact sums; published |
| `integer` | `cancel` during a blocked replay, three times | The files were deleted, and the next job was exact |
| `tools/check-history`, bound 1: `power_losses`, `wide_rows`, `checkpoints`, `restarts_in_place`, `log_only_overlaps` | 139 | All pass |

**ThreadSanitizer reported nothing** at `6e5123dd`: in `threaded_server_test`, the replay's tests, ten repetitions of the executor's tests, and three servers of a custom, a `dcn` and an `integer` job with 27 rounds of kills.

One `pull_tables` can return two tables of a shard as of different commits, because each table is a slice of its own. That happened in 0.1% of the reads, and no document promises otherwise.

## Two failures of `tools/check-history`

- **`large_updates` exceeds 10 s on the old code too.** With the bound 3 and two seeds, old and new ran at the same time on the same cores. The longest stalls were 17.0 and 3.2 s on the old code, and 6.7 and 3.2 s on the new.
  Two runs show no regression, but do not show that the [known stall](bugs/interrupted-replay-starts-again.md) is gone.
- **"No server has a checkpoint" in `paused_splits` is a race in the scenario,** which is not fixed. It repeated with the bound 3 and the seed 1. The paused unit held the clock at 1 of 5 until at least 94% of the rows were committed.
  The scenario then waited for two replicas of every shard, and the job was published and its files deleted before everything was killed. In another job of that run, a hung reader's input waited 13.0 s; that was not investigated.
  The seed 2 passed. So did the seeds 1 and 3 on the old code, whose warm starts read Parquet instead of CSV.

## Not tried

- The replay's read-ahead is not freed while a record above 8 MiB waits for memory. By reading, a WAL with small and large records can therefore need up to a quarter of the grantable memory more than before.
- The replay's bound on time, lost slice requests on real processes, and the snapshot uploads and many shards of `8ea20d58`
