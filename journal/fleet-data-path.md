# The new data path on the fleet

## Problem

Runs of units, row IDs and the threaded server and worker were each measured on one machine. The targets
are for 24 servers and 25 worker machines: 4 times the steady rate of 0.1.0 with one worker per machine, 2.5
times with 800 one-thread workers, 0.3 us of server CPU and 70 bytes per example.

## Results

3e9 synthetic rows, TLS, no faults; [earlier-measurements.md](earlier-measurements.md#on-separate-machines) has the method.
Server CPU time is the whole process's, export included. The changes were not measured separately here.

| Machines | Version, in the order run | Start to exit, s | Steady, M/s | Server us | Bytes |
|---|---|---|---|---|---|
| First set | ec056e6 with the threaded server, 25 workers | 70.8 | 77.1 | 0.56 | 88 |
| | 0.1.0, 800 workers | 123.5 | 35.3 | 1.04 | 186 |
| | As the first, 800 one-thread workers | 129.1 | 33.7 | 1.23 | 160 |
| Second set | 9034036, 25 workers | 67.5 | 79.0 | 0.55 | 88 |
| | 0.1.0 | 121.6 | 32.3 | 0.99 | 186 |
| | 9034036 | 62.9 | 76.7 | 0.55 | 88 |
| | 0.1.0 | 107.9 | 38.4 | 0.97 | 186 |
| | 9034036 | 65.9 | 74.9 | 0.56 | 88 |
| | 0.1.0 | 114.9 | 35.5 | 0.98 | 186 |

**All four targets are missed:** 2.2 times, 0.95 times, 0.55 us and 88 bytes.

## Bottleneck

With either worker shape, server machines are about 17% idle and worker machines 45-50%. Workers spend half
of their time in pulls. So the servers' CPU still binds, and keys per example are the way to lower it.

The scheduler divides the 30M rows in flight among all attempts, and caps a run at 0.1 s of compute. By
arithmetic, 800 workers get 12,000 rows per attempt, which is no more than a unit of 0.1.0, while each key now
carries 2.5 times the value bytes. We had expected that shape to gain too. The next step is to use fewer, longer
runs while the servers are the bottleneck; [row-ids.md](row-ids.md) computes that 70 bytes need 300,000 rows.

## Faults

One run each, with no comparison against 0.1.0.

- At full load (66-74M/s), one server's disk was capped at 50 MiB/s for 20 s. It was evicted after 2 s, and again
  10 s later; the lowest 4 s rate was 43M/s. Another was paused for 10 s: lost after 1.4 s, lowest rate 46M/s, and
  57-60M/s after its return, which is more than the allowed 10% loss.
- Two power losses of all servers left an integer job exact. The workers' traces have 799,784 acknowledged units,
  all in `commits.tsv`, and 5,583 rejected ones, none of them there.
