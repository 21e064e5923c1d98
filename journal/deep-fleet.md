# The deep model on a fleet

## Question

A deep job's rate is its rows in flight over the time from pull to commit. One machine shows the bytes and CPU time of an example, but not that latency
between machines, nor how much of their time workers then compute. Does a quarter of the night (750M rows, 6 servers, 50 workers of 4 cores),
which has the night's run sizes and load for each server, keep its workers busy for 75% of the time?
