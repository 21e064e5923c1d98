# One oversized request to the dashboard ended the coordinator

- **Status:** fixed
- **Severity:** 1
- **Area:** Security
- **Found by:** an independent test of 0.5.0
- **Test:** `HttpServerTest.RefusesAnOversizedRequest`, `HttpServerTest.AnswersBesideClientsThatNeverFinishTheirRequests`

cpp-httplib 0.11 stores every header line, and limits neither their number nor a line's length while it reads. A request of 48 MiB from a `monitor` ended the coordinator with `std::bad_alloc`.
Its timeout applies to each read, so 64 slow clients could also hold all of the dashboard's threads.

The library has no hook before the headers are parsed, and the functions that a subclass could override differ between the versions in Debian 12 and 13. The server now uses Asio on one thread.
A request has at most 64 KiB and 10 s, and a response 60 s. With 64 connections open, the oldest is closed once it is 1 s old. The same request now grows the coordinator by 0 MiB.
Only the tests still need cpp-httplib, as an independent client.
