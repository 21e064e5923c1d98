# A handled signal during `dcn`'s float32 matrix products corrupted the heap

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_signals.py`, `MatrixMultiplierTest.ReceivesNoSignalWhileTheStackPointerIsInTheHeap`

One SIGTERM could crash a draining worker, and any handled signal a program that uses `Predictor`. oneDNN 2.6's AVX2 and AVX-512 `sgemm` kernels point the stack pointer
at a heap buffer, so Linux wrote the signal frame over the memory below it. A worker that survived could have committed wrong values; none was seen.

`SerialOnednnScope`, which encloses every product of oneDNN, float32 and bfloat16, now blocks all signals of its thread. It uses the system call, because `pthread_sigmask` leaves glibc's
own two signals unblocked. An alternate signal stack was rejected: it does not cover the handlers of a host program. The integer kernels are compiled from intrinsics, and keep the stack pointer.

Before the fix, 1 of 8 workers and 4 of 4 `Predictor` programs crashed; after it, none. The cost is two system calls for each product, and a signal waits for one product.
