# The deep night in 0.6.0

## Questions for a fleet

[The earlier nights](deep-night-time.md) left both sides a third idle. With 50% more rows in flight the rate stayed the same, which suggests that the slowest server is saturated, and not just late.

1. When the gradient is faster, what limits the rate: the servers' CPU time, their links, or the rows in flight? Where does a real server's CPU time go, its tunnel included?
2. Within the same limit on rows in flight, are fewer and longer runs faster? They have fewer distinct keys and dense layers for each example, but overlap less on a worker.

One machine has no links, and too few cores. A quarter of the fleet has the night's load on each machine: 6 servers and 44 workers of 4 cores.
3. With the faster gradient and servers, how long should a run be, and what does a pull gain if it need not wait for its worker's latest commit? Both depend on the fan-out, so this needs half of the fleet.
4. Do the 8-bit forward pass and the longer runs keep the log-loss of 750M rows with higher-order terms? One machine cannot train that many.
5. Do the integer jobs that [collapsed or evicted healthy servers](eviction-trials.md) now keep their rate and their servers, with 800 workers and 24 servers on separate machines? One machine has one disk and no power loss.
6. How long does the whole night take, cold and through the loss of a zone, and where does its time go? That needs the whole fleet.
7. That night's runs stayed short, because of a limit on their time. What do they gain without it on slow machines, and is the log-loss of the night's generator the same? A quarter of the fleet suffices.
