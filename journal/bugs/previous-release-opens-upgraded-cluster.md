# An earlier release opened an upgraded cluster, and published a wrong model

- **Status:** fixed
- **Severity:** 2
- **Area:** Upgrades
- **Found by:** an independent test of 0.5.0
- **Test:** `VerifyStoredLogTest.RefusesALaterFormatWithoutCallingItDamaged`, `tests/cluster/jobs/test_upgrade.py::test_resume_keeps_the_earlier_release_out`

0.5.0 added fields to the log and kept 0.4.0's format versions. After a rollback, 0.4.0 ignored those fields, trained the rest of a job, and published it without its value ranges.

The log's tail now has version 5 from an upgraded coordinator's first write, and `train` raises the version of `layout.json` before it starts a node. The protocol has version 6, so no earlier server or worker gets a job.
With real builds, 0.4.0 and 0.5.0 both stayed out of an upgraded cluster, and the current release then finished its job.

Those releases call the log corrupt, which cannot be changed now; the manual says to delete nothing. From 0.6.0 on, a later version is a refusal that says to upgrade.
The servers' files keep version 4: a server opens a job's files only once a coordinator of its own protocol has sent it that job.
