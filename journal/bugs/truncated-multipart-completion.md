# A truncated reply to CompleteMultipartUpload publishes a model without a part

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_truncated_completion_of_an_upload_is_retried`

The store sent `200 OK` and white space, and closed the connection. The submitter took any 2xx without `<Error>` for a success,
and did not check the parts that it had written itself. It published, and the servers deleted the only copy.

A 200 to either POST of an upload is now retried unless it is a complete XML document. Independently, every part is confirmed with
its size before `model.json` is written, and again before a repeated command says "already published" or ends a sealed job.
Servers use the same writer. `store-404-starts-from-scratch.md` lists the other places where an error could pass for an answer.

**Cost:** one request or `open` for each part before publishing, two locally. That is on the main job's path, and was not timed.
