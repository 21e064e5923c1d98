# Naming the bottleneck

A job could lose half its rate to one server or to its input while every indicator stayed green.

**What is measured.** Workers already report each attempt's phase, but attempts overlap: an attempt
whose pull has finished counts as computing while its thread reads the next unit, so slow input would
look like slow compute. `ActivityMeter` therefore follows threads, and divides the process's wall time
evenly among them. Idle time goes to `push` or `commit` while one is outstanding. Time is charged as it
passes, not when a unit ends, so a hung read or an unanswered stage shows at once. The figures travel
in existing reports, and the scheduler does not read them.

**The rule.** The largest share alone is not enough, because one slow server or one hung read makes
all other workers wait. An outlier server and input that blocks without using CPU are tested first,
then the ramp, then servers and commits, and the staleness bound only after those. Saturated servers
and a saturated network look alike to a worker; separating them needs the servers' service times. The
thresholds are judgement, checked only against the faults of `tests/cluster/deployment/test_bottleneck.py`.

**Rates** and `useful_worker_count` are in [four figures of the status](status-figures.md).
