# The worker's credentials could enter the job queue

- **Status:** fixed
- **Severity:** 3
- **Area:** Security
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/deployment/test_credentials.py::test_worker_cannot_enter_the_queue`

Workers may send `JobRequest`, which also carries `queued_job`, so the key that is on every spot machine could hold the queue's first position.
`decode_message` now refuses that field from a worker. That alone left the command waiting without a position, because `QueueTicket` retried every error; a refusal now ends it.
