# Under `ulimit -d`, a finished job takes memory from later jobs

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/open_bugs/limits/earlier-job-shrinks-server/repro.py`
- **Known issue:** Under `ulimit -d` or `ulimit -v`, a job with large pulls and pushes leaves a server less memory for later jobs, until it restarts.

**Cause, from reading:** a trim returns the heap's free pages but not its address space, which those limits count. The server takes that space for used.

[Smaller stacks](snapshots-pause-job-that-fits.md) lowered the idle server's `VmData` from 174 to 139 MiB, and the second job reached 205 MiB of rows instead of 145. It needs 210, and is still paused.

Not tried: counting the heap's free blocks as free memory. Only blocks of 8 MiB can hold rows, `mallinfo2` does not tell their sizes, and an overestimate would turn the pause into an abort.
