# Validation and module state in custom jobs

**Only the user's workers can score a custom model.** Scoring in the user's launcher would come after the
export, too late for the quality gate. So validation rows are the job's last clocks, with exactly-once
metrics and fault tolerance for free. Their reads must wait for all training, in the scheduler as well as
the servers: if only pulls waited, every worker could block while a revoked training unit is open.

**`Dense` took its layout from `requires_grad`,** so freezing a layer shifted the others. It now stores
every tensor, with a hash of names and shapes. For initial values, storing differences from a seeded module
would lose pretrained weights, and waiting for one designated unit would need another barrier. Instead,
a unit that sees no header assigns its own values if absent, and the log's order picks one winner.

A model of 0.1.0 does not say which parameters it has, and with wide rows both readings can need the same
row count. The padding never had a gradient, so the position of the last trained value decides. A
warm start sees only values; there an ambiguous case is an error, which `attach_model` resolves.

**Importing Debian's PyTorch broke the Parquet module.** Both load `libsnappy.so.1` and `libgflags.so.2.2`,
in builds that cannot be shared. The module now also requests its own by their full file names.

## The limit on units in flight

If a table takes gradients, at most `1/T` of the job is in flight, where `T` is `sqrt(rows) / 5`, from 250 to 3,000,
or 250 without `--data`.
So 1e6 rows occupy 7 workers, and 1e9 rows 650. With `sgd`, `adagrad` or undamped `ftrl`, at most `sqrt(units) / 4` units
are in flight. A smaller `--unit-size` uses more workers, and `--no-in-flight-limit` all.
With 25 clocks, `muon` and `adam` also step after every `1/T` of the units.
