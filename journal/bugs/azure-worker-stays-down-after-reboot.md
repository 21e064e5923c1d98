# After an Azure reboot the worker exits at once, and systemd never restarts it

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the deployment
- **Test:** `tests/unit/client/spot_notice_test.cc: SpotNoticeTest.AzureIgnoresARestartThatBeganBeforeTheWorker`

Against a mock, a new worker took the `Started` event of the reboot that had just happened for a notice, and exited with 75. It
now ignores the `Reboot` and `Redeploy` events that have already started at its first poll. `Preempt` and `Terminate` always
count. Not confirmed on a real machine. A reboot that Azure cancels in its last 60 s still leaves the worker stopped, because it
has received a notice.

**Cost:** none.
