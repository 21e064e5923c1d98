# Journal

One entry for each design decision: the problem, the options that were tried with their numbers, and what failed. An entry describes
the code of its time; [the manual](../README.md#documentation) describes today's. [`bugs/`](bugs) has one record for each bug.

## Protocol and commit log

- [The clock belongs to the work](clock-belongs-to-the-work.md)
- [Commit groups](commit-groups.md)
- [Answering repeated commits, and keeping the history, in bounded memory](commit-outcomes-and-history.md)
- [Electing a coordinator without leases](coordinator-failover.md)
- [Talking to etcd](etcd-client.md)
- [Following every etcd write with a second one](etcd-flushed-writes.md)
- [Restarting etcd members without trusting their disks](etcd-membership.md)
- [Recovering etcd through its public interfaces](etcd-public-interfaces.md)
- [A restored etcd backup gave a wrong model](store-rollback.md)
- [One coordinator log never recovers by itself](minority-recovery.md)
- [Removing another coordinator's learner](learner-revocation.md)
- [Running etcd's supervisor in the simulation](supervisor-simulation.md)
- [The bounds of the commit log](bounded-commit-log.md)

## Scheduling

- [Deciding a partition from who reaches whom](network-partitions.md)
- [One rule for backup attempts](one-backup-rule.md)
- [What each scheduling mechanism gains](scheduling-mechanisms.md)
- [Splitting the scheduler](scheduler-parts.md)
- [A spare worker, and grants on request](spare-worker.md)
- [The deep model on a fleet](deep-fleet.md)
- [The deep night](deep-night.md)
- [Where the deep night's time goes](deep-night-time.md)
- [The start and the end of a large job](start-and-end.md)
- [An attempt covers a run of units](runs-of-units.md)
- [Assign early, grant late](splits.md)
- [Parts of splits, for heavy models](split-parts.md)
- [Moving late reads](late-reads.md)
- [Unit sizes and order](unit-schedule.md)
- [Bad worker, outage or bad unit](failure-policy.md)
- [One failure detector, and admission under overload](timeouts-and-overload.md)
- [Healthy peers on a stalled network, and a slow etcd](shared-silence.md)
- [Internal rules and thresholds of 0.3.0](thresholds.md)

## Servers and storage

- [The row table](row-table.md)
- [Rows beside their hashes](ordered-table.md)
- [Row IDs](row-ids.md)
- [Sorted hashes instead of row IDs](sorted-hashes.md)
- [Page walks, pull groups and insertion in passes](page-walks.md)
- [The write-ahead log and checkpoints](write-ahead-log.md)
- [Disk space](disk-space.md)
- [Tail latency and the spacing of checkpoints](tail-latency.md)
- [400M keys: rate and held pulls](large-table.md)
- [Server speed](server-speed.md)
- [A server on all its cores](server-threads.md)
- [A network thread for the server, and TLS on memory](server-network-thread.md)
- [When to replace a server, and where its replicas go](replica-placement.md)
- [Restart in place, with log-only replicas](restart-in-place.md)
- [Zones and three replicas](zones.md)
- [Replicas in proportion to CPU speed](server-speeds.md)
- [Placement by measured capacity](degraded-servers.md)
- [One score for each server, and the loss of a zone](server-scores.md)
- [Admission instead of eviction](admission.md)
- [Incremental checkpoints](incremental-checkpoints.md)
- [Narrow rows](narrow-rows.md)
- [Embedding rows on the wire and in servers](sparse-wire.md)
- [The cost of a window's step](window-step.md)
- [Dense layers on the wire](dense-wire.md)
- [Fewer bits for the deep model, with dither](dithered-wire.md)
- [Reads that overtake updates](overtaking-reads.md)
- [What limits pulls and pushes in 0.5.0](pull-push-limits.md)

## Workers and the network

- [The worker's session](worker-session.md)
- [Worker threads and the main job](worker-threads.md)
- [Deduplication and the gradient](worker-compute.md)
- [Packed runs, and what bounds the main job](packed-runs.md)
- [Splits on one-core workers](one-core-workers.md)
- [Slice format and the client's encoding](client-encoding.md)
- [Singletons and small value formats](singletons.md)
- [Sending to both replicas against forwarding from one](forwarding.md)
- [Pull + push against ps-lite](pull-push.md)
- [Did the deep model slow `lr` and `fm`?](small-rows-after-the-deep-model.md)
- [Credentials from one command](credentials.md)
- [TLS handshakes on the event loop collapse a mass join](tls-handshake-storm.md)

## Input

- [The roles of columns change only if the command says so](column-roles.md)
- [Reading input as its owner means it](reading-input.md)
- [Input speed](input-speed.md)
- [Reading any range of any input](input-splitting.md)
- [Bounded rereads: seekable copies instead of standby decoders](bounded-rereads.md)
- [Slow links: bound every step in time, not in bytes](slow-links.md)
- [Reading whole splits](splits-input.md)
- [Parquet](parquet.md)
- [Input with slow seeks](remote-input.md)
- [One policy for requests to a store](store-requests.md)
- [Inferring the schema once](infer-once.md)

## Models and quality

- [One gate for built-in and custom models](one-gate.md)
- [Intercepts and default embeddings of the deep model](additive-parameters.md)
- [The update rule](update-rule.md)
- [The summed rule of release 0.1.0](summed-rule.md)
- [The amplified local pass](amplified-pass.md)
- [The search for rates, order and epochs](hyperparameter-search.md)
- [Fitting the rates and the schedule to the input](fitting-the-input.md)
- [Small inputs](small-inputs.md)
- [The end of a job, and predicted clicks](job-end-and-calibration.md)
- [The quality gate](quality-gate.md)
- [One evaluation path](one-evaluation-path.md)
- [Several labels, sequences and mean pooling](several-labels-and-sequences.md)
- [A blind check of the default model quality](blind-quality-check.md)
- [Deep models under delay](dense-optimizer.md)
- [Validation and module state in custom jobs](custom-jobs.md)
- [The model's contract](model-contract.md)
- [Model files are the snapshot's bytes](model-files.md)
- [Bounded influence, and a gate with three results](bounded-influence.md)
- [A loaded model is a private copy](private-model-copy.md)
- [An embedding's rows are an ordinary parameter](embedding-parameter.md)
- [The built-in deep model, and its baseline](dcn-baseline.md)
- [The dcn worker's speed: integer products](dcn-worker-speed.md)
- [The reference of the deep model](deep-reference.md)
- [Update rules for the deep model under delay](deep-update-rule.md)
- [Fewer rounds for a large deep job](deep-rounds.md)
- [The quality and speed of `dcn` with the defaults of 0.5.0](deep-quality-check.md)
- [The rule of `dcn` for PyTorch models, `lr` and `fm`](custom-preconditioner.md)

## Jobs and operations

- [Replacing a job in one log record](atomic-restore.md)
- [Keeping other users out of `train`](local-cluster-owner.md)
- [The cluster outlives its jobs, and a job that cannot go on pauses](job-life-cycle.md)
- [Unattended nights](unattended-nights.md)
- [The submitter exports the model and loads a warm start](submitter-exports-and-loads.md)
- [Snapshots of a running job](job-snapshots.md)
- [Models in the bucket](models-in-the-bucket.md)
- [Converting the unfinished jobs of releases 0.1.0 and 0.2.0](converting-unfinished-jobs.md)
- [Leaving nothing running after `train`](local-launcher.md)
- [The dashboard is a client of the coordinator](dashboard.md)
- [Naming the bottleneck](bottleneck.md)
- [A job is a record, and any other command names it](job-record.md)
- [Four figures of the status that were wrong](status-figures.md)
- [Scaling from zero workers](autoscaling.md)
- [Scoring on the fleet, and row lookups](fleet-scoring.md)

## Measurements

- [The baseline](baseline.md)
- [Measurements of 0.1.0 and 0.2.0](earlier-measurements.md)
- [Measurements of components](component-measurements.md)
- [Tuning the peers](peers.md)
- [The main job's start and exit](main-job-start-and-exit.md)
- [The time outside training](outside-training.md)
- [Scaling to 24 servers](scaling.md)
- [Full-size nights](full-size-nights.md)
- [The new data path on the fleet](fleet-data-path.md)
- [The night from files, on the fleet](fleet-from-files.md)
- [Version 0.3.0 on 800 machines](night-on-800-machines.md)
- [Degraded machines among 24 servers](degraded-fleet.md)

## Code and tests

- [The size of the code in 0.5.0](code-size-of-0.5.0.md)
- [One directory, library and namespace per component](component-layout.md)
- [Nodes behind four interfaces](node-interfaces.md)
- [The deterministic simulation](simulation.md)
- [The independent check](independent-check.md)
- [An independent check of restarts in place, deltas, zones and snapshots](independent-check-of-0.5.0.md)
- [An independent check of overtaking reads, dither, seekable copies and validation on workers](second-independent-check-of-0.5.0.md)
- [Compatibility of 0.5.0 with earlier releases](compatibility-of-0.5.0.md)
- [The promises of 0.5.0, and what checks them](correctness-of-0.5.0.md)
- [Finding intermittent test failures](intermittent-failures.md)
- [Loosened and changed tests](loosened-tests.md)
- [The code against the contracts of etcd, S3, the clouds and the file formats](external-contracts.md)
- [Contradictions between the documents of 0.3.0](contradictions.md)
- [Trying the product from its documents alone](new-user-trial.md)
- [A trial of the manual of 0.5.0](manual-trial-0.5.0.md)
- [The bugs of 0.3.0, and their fixes in 0.4.0](correctness-of-0.4.0.md)
- [The time of CI](ci-time.md)
- [A check of lost coordinator disks and of the status](coordinator-disk-check.md)
- [Review of the input of 0.5.0](review-of-input-0.5.0.md)
- [Review of the value ranges, weight limits and gate of 0.5.0](review-of-models-0.5.0.md)
- [Review of the clients and of `dcn` for 0.5.0](review-of-clients-0.5.0.md)
- [Review of the job record and the pinned validation rows](review-of-jobs-0.5.0.md)
- [Review of the servers' admission and narrow rows for 0.5.0](review-of-servers-0.5.0.md)
- [Review of evaluation, shared tables and the job queue for 0.5.0](review-of-evaluation-0.5.0.md)
- [Review of the last changes of 0.5.0](review-of-the-last-changes.md)
- [Workers predict a deep model's validation rows](validation-on-workers.md)
- [Warm starts, restores and shard copies at size](transfer-rates.md)
- [Review of the column roles, the listings and the partitions of 0.6.0](review-of-input-and-partitions-0.6.0.md)
- [Review of the gate and of dcn for 0.6.0](review-of-models-0.6.0.md)
- [Review of the commit log's fixes for 0.6.0](review-of-the-log-0.6.0.md)
- [Review of restores and upgrades for 0.6.0](review-of-restores-0.6.0.md)
- [Review of the servers' fixes for 0.6.0](review-of-servers-0.6.0.md)
- [What remains to be checked in 0.6.0](state-of-0.6.0.md)
- [The cluster tests with slow syncs](slow-syncs.md)
- [The deep night in 0.6.0](deep-night-speed.md)
- [An eviction for slowness must pay](eviction-trials.md)
- [The duration of a replay](replay-time.md)
- [A deep job's servers: CPU time by part, and the tail of a pull](server-cpu-time.md)
- [A worker is as slow as its whole attempt](slow-worker-links.md)
- [The dcn worker's speed: 8-bit products with VNNI](dcn-vnni.md)
- [Review of the changes to `dcn` and the gate for 0.6.0](review-of-dcn-0.6.0.md)
- [Review of eviction trials and of the scheduler's changes](review-of-evictions-0.6.0.md)
- [Review of the fixes to input and jobs in 0.6.0](review-of-input-and-jobs-0.6.0.md)
- [Review of the servers' speed changes for 0.6.0](review-of-server-speed-0.6.0.md)
- [The start of `train`, and the speed of `lr`](train-start.md)
