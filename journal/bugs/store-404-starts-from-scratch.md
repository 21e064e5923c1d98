# One 404 in the listing of `--init-model` publishes a model trained from scratch

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_status_404_of_a_listing_is_no_empty_listing`

A gateway's 404 for a listing page became `kNotFound`, and then an empty list. This kind of bug had occurred before, so all places
in `src/object_store` and `src/submit` that turn a status into an answer were read. `tests/cluster/jobs/test_faulty_nights.py` tries
nine faults on six kinds of request, and duplicated, killed and repeated commands; 4 of its 7 cases failed on 0.3.0.

| Response | Was taken for | Now |
|---|---|---|
| 404 of a listing | No files | An error, except `NoSuchBucket` on the first page |
| 404 of an S3 object, without an error code | Deleted input, no model | Decided by a listing of the key |
| 403 of an S3 object | An error, or absent in `get_file_size` | Decided by a listing of the key |
| 404 of an HTTP URL | Deleted input | The same, but only for the job's own URL; HTTP has no second source |
| 404 of CompleteMultipartUpload | Done, if the object has its size | Unchanged |
| 404 of a deletion | Done | Unchanged; at worst an unused part remains |
| 200 of a POST, without a result | Done | Retried |
| 2xx of a PUT | Done | Parts and manifests are read back |
| 200 with an empty body of undeclared length | An empty file | An error |
| Headers that end early | A changed file, an invalid listing, done | Retried |
| 412 of a write | The object exists; a value is not finite | Only with a condition, and the object is read back |
| 412, 416 or another version in a read | A changed file | Unchanged; it refuses or pauses, and ends no job |
| 403 of a listing of table markers | No table | See `delta-table-with-unlistable-root.md` |
| `kNotFound` in the gate's sample | Judge by the training loss | Unchanged, with the stricter meaning above |
| `ENOENT` in a local listing | Deleted input | Unchanged: only if the named path itself is absent |

**Cost:** one listing after each 403, or 404 without a code, of an S3 object.
