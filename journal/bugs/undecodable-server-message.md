# A restarted server once sent an undecodable message

- **Status:** not reproduced
- **Severity:** 3
- **Area:** Servers
- **Found by:** `test_narrow_rows.py::test_replicas_are_identical_after_restarts_and_a_copy`, once, on a development build
- **Test:** `tests/cluster/servers/test_corrupt_frames.py` covers the exit; none reproduces the frame

The [review](../review-of-evaluation-0.5.0.md) lists what was ruled out. Several hundred further restarts, some with sanitizers, did not repeat it. A race or stale object files remain possible.

A second, independent search did not find the cause either:

| Hypothesis | Result |
|---|---|
| Partial writes or a reused buffer in the transport | No, by reading. The prefix was valid, and shares one buffer with the header. A connection has one read and one write at a time, and each hand-over between threads copies the header. |
| Certain values do not survive the encoding | No: 1,000,000 random reports, 9,854 of them of 86 bytes, passed through the frame decoder in random pieces. |
| The replay reads beyond a buffer with `O_DIRECT`, which the sanitizers would miss | No, by reading: every read is a subspan of its buffer. |
| A data race | None in 90 restarts and 6 starts on an empty disk, with `base`, `net`, `rpc`, `protocol`, `table` and `server` under ThreadSanitizer, and units of 5,000 keys. |
| A stale `server_node.o` from before the change of `ServerOptions` | No: such a server exits at its first start, whereas these had committed 25 units. A binary that was relinked between the start and the restart remains possible. |
| A `bool` of the report held another byte than 0 or 1 | It gives this error, without any log of Protobuf, for 128 of the 254 other values. But all three are computed from initialized members. |

A report has no rows, and a refused one changes nothing. The event shows no damage to a stage, but does not exclude a stray write in that process.

A third search, by reading unless it says otherwise:

| Hypothesis | Result |
|---|---|
| A foreign process on a reused port, or a connection ID that is used again | No: the coordinator sends the refusal on the connection that carried the frame, and IDs are never reused. |
| A TCP connection to itself | No: the server would have received its own hello, which is a message. |
| A thread that touches pages of the heap | No: `prefault_heap` writes only to a block that it owns. |
| A use after free, or an invalid `bool` | None in 507 restarts under AddressSanitizer and `-fsanitize=bool,enum,bounds`, half of them within 0.8 s of the previous start. |
| A data race | None in 135 such restarts with the whole program under ThreadSanitizer. |
| A stale object file | Still the best fit. `HostedJob` reads `StorageManager::is_overloaded_` inline, so another layout could put any byte into `overloaded`, which is the one mechanism known to give this error. |

**Fix of the exit:** a server logs the error and reconnects if its coordinator refuses a report of an accepted session. The test found a second exit: one undecodable frame from a cluster's only
coordinator counted as a refusal by all of them. Both are safe to survive, because the frame has changed nothing, reports repeat their content, and the log resumes at the hello's index.
Slices and shard copies have checksums. Headers and pull replies have none, so without TLS only TCP's checksum covers them in transit.
