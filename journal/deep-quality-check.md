# The quality and speed of `dcn` with the defaults of 0.5.0

[The last comparison](deep-rounds.md) had no revocations, and no reference for bursts or drift above 2M rows. The blind generator had only been simulated, and the peers had only run on a Xeon.
These runs are of `788dc84c`, or of a commit soon after it with the same rule, on 8 virtual Zen 4 CPUs of a heavily loaded machine.

## Under revocations

4 workers, of which one was revoked every 4 s; one run for each seed. The mean is that of the losses.

| Case | Excess for each seed, % | Mean | Predicted clicks over the reference's |
|---|---|---|---|
| `bursts`, 2M, cold | -0.01; -0.32; -0.17 | -0.16 | 1.016; 0.996; 1.029 |
| `bursts`, 2M, warm | -0.07; -0.91; -1.08 | -0.68 | 1.005; 1.018; 0.982 |
| `higher-order`, 2M, cold | **+1.41**; -0.46; -1.05 | -0.01 | 0.996; 1.010; 1.004 |
| `higher-order`, 2M, warm | +0.20; +0.08; -0.58 | -0.09 | 0.997; 1.004; 1.009 |
| `rare-drift`, 2M, cold | -2.22; **+2.28**; -2.23 | -0.73 | 0.985; 1.017; 1.004 |
| `rare-drift`, 2M, warm | -0.36; -0.78; -1.36 | -0.82 | **1.034**; 1.009; 1.004 |
| `ad-log`, 2M, cold | -2.12; -0.56; -0.52 | -1.07 | **0.954**; 1.024; **0.944** |
| The blind generator, 2M, cold | -0.42; -0.67; -0.32 | -0.47 | 0.981; 0.987; 0.997 |
| `bursts`, 21M, cold | **+0.30** | | 1.009 |
| `rare-drift`, 21M, cold | -0.56 | | 1.006 |

The references of the last four rows are new, and are not stored:

| Case | Log-loss | Settings | Gain over `fm` that `dcn` keeps |
|---|---|---|---|
| `ad-log` | 0.10086; 0.09366; 0.10379 | Those of `rare-drift`; the best of six had 0.1005 on seed 1 | The network has none on seed 1 |
| The blind generator | 0.21583; 0.23982; 0.23501 | The best of five on the first seed: an embedding rate of 0.12 | 132% to 148%, over the product's `fm` with its defaults |
| `bursts`; `rare-drift`, 21M | 0.23158; 0.10186 | Those of `higher-order` at that size | 98%; 107%, over the best of three settings |

They ran the reference's embedding step as a loop in C, to save time. On 819,200 rows that gave 0.47849, and the PyTorch code 0.47848.

## The misses

- **Single seeds.** `rare-drift` with seed 2 was 1.5% to 2.3% above the reference in all three cold runs so far, and seed 3 was 1.7% or more below it. Such a gap is that of one term of three fields, which either program
  finds or not; the terms were not inspected. The one run of `bursts` at 21M rows cannot tell a miss from that variation.
- **Predicted clicks on `ad-log`.** The product predicts 1.16, 1.33 and 0.80 times the clicks of the held-out hour, and the reference 1.21, 1.30 and 0.85. So that error belongs to the input, and not to the delay. The mean ratio of the two is 0.98.
- **The warm start on Criteo.** Three seeds had 0.46761 to 0.46766, which is about 89% of the gain over `fm`. `--learning-rate 0.15` gave 0.46778 to 0.46788, and `--dense-learning-rate 0.35` gave 0.46730 to 0.46750, or 99%.
  The default stays: that is 0.05% of the loss on one small set, and the lower rate was not tried on warm starts that still have terms to find.
- **No reference at 200M rows.** It took 92 to 166 ms for a step on three loaded cores, or 75 to 135 minutes, and was stopped at 15%. The bfloat16 products were 44% of its CPU time, and OpenMP's barriers 29%.

## Fewer than 500 rounds

The product on `higher_order,max_cardinality=300,soft_labels`, whose labels have no noise, with 12,000 to 18,000 rows in a round. A damping of 600 stands for the accumulators of a larger job.
Single runs of seed 1, as the excess over the true probabilities, in percent:

| Rounds | Change | Damping 600 | Damping 39 |
|---|---|---|---|
| 500 | | 0.02 | |
| 330 | | 0.03 | 0.03 |
| 250 | | **5.7**; seeds 2 and 3: 0.09, 0.21 | 0.09 |
| | A dense rate that is constant for 60% of the job | 0.46 | 0.04 |
| | A dense rate of 1.2; momentum 0.8 | | 0.22; **4.4** |
| 200 | | | **5.3** |
| | That constant rate, for 60% or 80% | | **4.1**; **4.4** |
| 160 | | **6.2** | |

So a term is missed from about 250 rounds down, and no change moved that limit far. On a fleet, 333 rounds raised the night's rate by only 8%, so the default stays at 500.

## Speed against the peers

The processor has AVX-512 with bfloat16 and VNNI, and no AMX. All programs used bfloat16 products on 2M rows of generated Criteo text, and ran alternately. Other processes took up to two thirds of the cores,
which raises spotps's fixed costs for each example. [An idle machine](#on-an-idle-machine) was only available with another processor.

| Program | Thousand examples per CPU-second |
|---|---|
| `train --model dcn --workers 2 --epochs 5`, from start to exit | 17.5, 16.6 |
| TensorFlow 2.19, 7 workers and 1 server, batches of 16,384 | 19.7, 19.7; with 3 workers and 8,192 rows up to 21.3 |
| PyTorch 2.13 Hogwild, 4 or 8 processes, batches of 2,048 | 20.4 to 23.3 |
| The network in `spotps.torch`, 4 workers, 100 epochs, after 1.2M rows | 16.1, 16.8, 17.0 |
| That in two runs whose workers got about a third of the cores | 7.1 to 16.4 |

**`dcn` misses twice TensorFlow's rate, and cannot reach it here.** A profile gave the workers 72% of the CPU time, and oneDNN's kernels 74% of theirs. That is about 30 us for an example, so the products alone allow 1.7 times
TensorFlow's rate. Servers took 14%, and the coordinators with etcd 14%. A job of 10M rows has only 10,000 in flight, fewer than one of TensorFlow's batches.

**The custom model reaches 75% of Hogwild's rate, against a target of 80%.** Of its 60 us for an example, the workers take 48.6, where Hogwild takes 45.4; the servers 4.9; and the coordinators with etcd 6.5.
In a worker, the products are 55%, PyTorch's other kernels 24%, and spotps's native module 4%. The largest part of the gap is not a cost of the examples: the coordinators and etcd took 0.4 cores at both 10,000 and 63,000 examples/s,
four fifths of it in etcd. By that count, 12 busy workers would reach 80%; this was not measured, and nothing was changed.
The job's ramp also keeps runs short for its first 1% or so, and a worker that lacks CPU time gets shorter runs, because a run lasts at most 250 ms.

### On an idle machine

`feab5919` ran on 32 virtual Zen 3 CPUs, which have AVX2 and no bfloat16. Each of three rounds ran the programs below in turn, on rows of `generate --seed 1 --pairwise --higher-order`.
The peers were conda-forge's builds, in float32. Their settings were tuned for 8 CPUs, so four copies ran at once, each on 8 CPUs and with one of the settings; that loads the machine about as much as spotps does.
They read 2M parsed rows, so their embedding tables were smaller than that of `dcn`. Their quality was not compared.

| Program | Timed part | Thousand examples per CPU-second, in each round |
|---|---|---|
| `dcn`, 7 workers and 3 servers, `integer` products | 20M rows of text, from start to exit | **12.9, 13.0, 13.1** |
| TensorFlow 2.19, 7 workers and 1 server, `TF_ENABLE_ONEDNN_OPTS=1`, batches of 8,192 | 0.8M rows | **8.5, 9.0, 9.0** |
| With batches of 16,384 | | 8.8, 8.8, 8.9 |
| Without oneDNN, 8,192; 16,384 | | 7.4, 8.1, 8.0; 6.6, 7.2, 7.4 |
| PyTorch 2.13 Hogwild, 7 processes, batches of 1,024; the mean of two copies | 8 s | **8.0, 9.7, 9.4** |
| With batches of 2,048 | | 8.4, 8.1, 8.9 |
| The network in `spotps.torch`, 26 workers, 100 epochs of 2M rows | 12 s, after 3M rows | **5.9, 6.0, 6.2** |

**`dcn` has 1.45 times TensorFlow's rate, and misses the target of twice.** It has 1.4 times Hogwild's. An example costs it 77 us, and the target allows 56.
With all 32 such CPUs busy, `dcn_speed` takes 55 us for the gradient alone.

**The custom model has 64% of Hogwild's rate, and misses the target of 80%.** The rounds had 74%, 62% and 66%. Of its 166 us for an example, the workers take 144, where Hogwild takes 106; the servers 14; and the coordinators with etcd 8.
So the prediction above, that more workers would reach 80%, failed here: the coordinators took 1.3 cores instead of 0.4, and the workers are most of the gap. A run had about 1,070 rows, and moved 3,000 network bytes for each.
The workers were not profiled, and fewer workers were not tried.
