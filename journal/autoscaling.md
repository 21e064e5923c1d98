# Scaling from zero workers

The estimate of [useful workers](status-figures.md) already held for a running job without workers: 469 for `lr` and 183 for `dcn` on 3 billion
synthetic rows, and 1 on 100,000. Three things kept an autoscaler from using it.

**Between jobs it was 0,** also while the next job was being planned, so a fleet was removed just before it was needed. A queued job's size is
unknown until its submission. Reporting the previous job's peak was rejected: after an idle day it would start 800 machines for a job of any size.
The count is now the connected workers, and at least 1, while a job is queued and none runs or is paused. It still falls with a job's last units, which
the manifest's stabilization window covers.

**Metrics needed the operator's key,** which can cancel a job and read the model. The new role `monitor` may send only a status request. Two places
would have given it more: the membership port listed the roles that it refuses instead of those that it serves, and a status request can delay the training
(`training_delay_ms`) or count as a submitter's contact (`job_id`). `init` discards the authority's key, so older credentials cannot gain the role.

**KEDA verifies the host name.** Its `metrics-api` scaler has `authMode: tls` with `ca`, `cert` and `key`, but unlike Prometheus no option for the server's name,
only `unsafeSsl` (documentation of 2.16, and `metrics_api_scaler.go`). So `init --dashboard-host` adds names to the coordinator's certificate.
From the same documentation: `cooldownPeriod` applies only to the step to 0; without `fallback`, an error passes no metric on; and
`behavior` goes to the HorizontalPodAutoscaler, whose default step at most doubles the fleet.

The manifest has not been run on Kubernetes. `test_kubernetes.py` reads the metric with its URL, key files and `valueLocation`.
