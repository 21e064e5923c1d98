# Converting the unfinished jobs of releases 0.1.0 and 0.2.0

Row IDs, key files, slice format 1, summed gradients and the old unit layouts left the training path,
but a job that was interrupted for an upgrade must still finish with every row applied once.
`src/migration` converts it once. Times are single runs on a shared machine.

## One log record separates the releases

A spec without `format_version` gets no scheduler, no worker and no hosting server. The repeated command
converts it and logs the result in `JobResumed`. Every commit before that record has old slices, and
the set of committed units cannot change while the command reads it.

The coordinator could have converted the spec at its start, so that the job goes on without the command.
But it may be unable to read a packed file list or the input. The commit log's format rose to 3: 0.2.0
would read the new layout as a plain one, and apply some rows twice.

## Units

The first design (`a90795d`) listed each open unit's old ranges.
With windows, consecutive units of a clock lie a whole window apart, which suited partition affinity.
Splits are consecutive units, so every clock would have decoded its whole window again. By calculation,
for 3e9 rows of Parquet in 2,400 partitions and 300 clocks, a third done:

| | Each unit's own ranges | The remaining ranges, divided again |
|---|---|---|
| Listed ranges, time order | 480,000 | about 5,000 |
| Listed ranges, 16 strata | 7.7M | about 40,000 |
| Clocks that read a row group | up to 45, or 200 when shuffled | 1 or 2, or one for each stripe |

Only the union of the open units' rows matters, so that is kept, and shuffled by the current layout's
stripes. A unit test measures this case: both layouts take under 512 KiB and 0.2 s together. Layouts
without windows need one section for each clock, and each unit keeps its rows.

## The update rule of 0.1.0

Weights and accumulators mean the same under both rules, so no stored row changes. The wrong guess was
that learning rates do too (`de1ef54`). It held on the generator and on Criteo. But 0.1.0's pilot had
raised other inputs' rates to 5 to 16 times today's, relying on its damping. Now the command runs the
current search. Held-out loss of jobs that 0.1.0 trained to 40%:

| Input | Finished by 0.1.0 | Old rates | New search |
|---|---|---|---|
| Generated, `lr` | 0.4677 | 0.4678 | 0.4679 |
| Generated, `fm` | 0.4851 | 0.4849 | 0.4854 |
| Generated, `mf` (RMSE) | 0.5342 | 0.5343 | 0.5349 |
| Real values, `lr` | 0.4803 | 0.4948 | 0.4795 |
| Real values, `fm` | 0.4847 | 0.5238 | 0.4820 |
| Criteo sample, `lr` | 0.4729 | 0.4728 | 0.4727 |
| Frappe, `lr` | 0.305 | 0.3341 | 0.2911 |
| MovieLens tags, `lr` | 0.372 to 0.389 | 0.5779 | 0.3193 |
| MovieLens tags, `fm` | 0.406 to 0.408 | 0.5270 | 0.3182 |

The tables then depend on the sample, which is why servers wait for the record. Jobs of 0.2.0 keep their
settings; on 12 inputs and models they ended at most 0.0001 above 0.2.0's own result.

## Server files

Each shard is replayed in a plain hash map with the old arithmetic, to the last commit that it can reach,
and written as a checkpoint. Translating the WAL instead was not possible: row IDs need the replayed
rows, and the new formats quantize. Four servers with half of a 15M-key job took 2.0 to 2.6 s.

Dropping what cannot be replayed would lose data in one case. After two moves in a row, a retired replica
has a shard's rows and a new one has the later slices, without a checkpoint; stopping the servers one by one
under a running coordinator can cause that. Those slices name rows by their order in the other server's old
files. An automatic repair would need that order in the snapshot protocol. Instead such a server keeps its
old files, the job waits, and the converter accepts several servers' files at once.

Load units of a model of format 1 are unchanged, so a partly loaded warm start needs nothing.
