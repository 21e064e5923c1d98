# The built-in deep model, and its baseline

Deep models needed PyTorch workers and had no scorer. `--model dcn` runs in C++ on the machinery of custom jobs: workers push a run's
summed gradient, embeddings take damped AdaGrad steps, and the dense layers one Muon step for each window.

**The baseline is commit `7ff868aa`**, the first that ran from files to a published model.

All figures are single runs on synthetic rows, with two replicas and fdatasync. All processes of a job shared 4 cores of a virtual Xeon with AMX,
on a machine at a load of 60 to 160 for 32 cores. So wall times are rough, and CPU times vary by about 20%.

| 4M rows, 2 workers, at the baseline | Examples/s | CPU s, all processes | Held-out log-loss |
|---|---|---|---|
| Criteo text, labels from a logistic model: `lr` | 795,000 | 10.4 | 0.46970 |
| `fm` | 318,000 | 26.0 | 0.46983 |
| `dcn` | 46,500 | 297 | 0.47059 |
| `interactions`: `lr` | 1,300,000 | 9.9 | 0.52479 |
| `fm` | 363,000 | 21.5 | 0.48925 |
| `dcn` | 46,100 | 271 | 0.45985 |

## Design

| Question | Choice | Rejected |
|---|---|---|
| Loading oneDNN, 40 MB | `dlopen` at first use, so `lr` does not link it. The wheel has a copy under another name: 11 MB compressed. | Linking. The system's name in the wheel, since Debian's PyTorch would then bind to a copy with another OpenMP runtime. |
| Threads | Each thread takes batches of up to 256 rows, calls oneDNN serially, and has its own sums of the dense gradient and of repeated keys. `max_pipeline_depth` = 1 gives a worker one run at a time. | OpenMP inside each product: 30 barriers for each batch. One run for each thread: as many times the dense traffic. Neither was built. |
| Initial dense values | A row that reads as zeros is absent. The attempt computes it from the seed, and assigns it if it is still absent. | A header row, as `spotps.torch.Dense` has, which needs a second pull. |
| Added columns | Each warm start's new fields are a group with rows of its own, which start at 0. No stored weight moves. | Rewriting the layers in the load. |
| LIBSVM without fields | The index modulo an odd count near the row length. | One field, which leaves 16 inputs. |
| Real values | `asinh` of the value over its key's median, which the model keeps. | The magnitudes of `value_ranges`: a warm start changes those, and so would change the network's function. |
| Long lists | Beyond 4 features, a field is 4 times their mean. | The plain sum. In 30,000 rows, one list of 20,000 elements cost 68% of the gain (0.3911 against 0.3749; now 0.3752). |
| The scorer | oneDNN's `sgemm`. A single row differs from a batch by up to 1.2e-7. | A kernel of our own with a fixed order of sums. |

## Defaults

Held-out log-loss on 1M `interactions` rows, where `fm` has 0.5129. Each row changes one setting of the baseline.

| Setting | Loss |
|---|---|
| Baseline: embedding rate 0.1, accumulator 0.1, deviation 0.02, damping 32; dense rate 1.5, decay 5; blocks of side 64 | 0.4837 |
| Embedding rate 0.03; 0.3 | 0.4878; 0.4831 |
| Initial accumulator 0.01 | 0.4828 |
| Damping 4 | 0.4844 |
| Dense rate 0.75; 3 | 0.4862; 0.4904 |
| Dense decay 10 | 0.4891 |
| Block side 32; 128 | 0.4897; 0.4843, at 94 and 145 CPU s against 106 |

On 4M such rows with 8 workers, 250 rounds gave 0.4608, two windows in each 0.4616, and 500 rounds 0.4585 at 26% more CPU time.

**Small jobs.** The baseline took 250 steps of 40 rows on 10,000 rows: 43 CPU s for 0.548, where `lr` has 0.521 and the base rate 0.562.
Rounds now have at least 128 rows. Dense rates of 0.2, 0.5 and 1.5 then gave 0.532, 0.536 and 0.545, so I let the rate fall with the cube root of the rows.
That was too far: at 0.4, a small network missed a pure product of two columns in 20,000 rows (0.512, against 0.465 at 0.8). The rate now stops at 0.75.

**Wrong guess: small initial embeddings.** They helped a little on linear and pairwise labels, so I lowered their deviation to 0.01. But a product of three fields
then has almost no gradient. On 2M `higher_order` rows, 0.01 gave 0.462 and 0.1 gave 0.443, and 0.1 cost nothing on linear labels.

These rows have soft held-out labels, deviation 0.1 and one worker. The [sequential reference](../benchmarks/quality/deep/sequential.py) has 0.4309.

| Change | Loss |
|---|---|
| None, twice | 0.4404, 0.4436 |
| **Dense decay 2**, twice; 0.5 | 0.4376, 0.4384; 0.4390 |
| Dense rate 3; with decay 2 | 0.4399; 0.4467 |
| Embedding rate 0.05; 0.25 | 0.4607; 0.4517 |
| Damping 4; 150 with decay 2 | 0.4554; 0.4545 |
| Deviation 0.25; 0.05 with decay 2 | 0.4607; 0.4400 |
| Initial accumulator 0.1 instead of 0.003 | 0.4607 |
| One accumulator for each value, at the same rate | 0.4572 |
| Workers scale the embeddings' gradients down to 0 over the job | 0.4631 |
| 1,000 rounds instead of 250 | 0.4560 |

The losses cluster near 0.44 and near 0.46, which suggests that a run either finds the third-order terms or does not. The defaults were chosen on this one
input and are on a narrow optimum. Elsewhere they cost something: against the baseline's defaults, 1M `interactions` rows have 0.4875 instead of 0.4837, and 4M 0.4608 instead of 0.4599.
On linear labels `dcn` stays above `lr`: by 3% at 10,000 rows, 1.2% at 100,000, 0.5% at 1M and 0.15% at 4M.

## Against the reference

`benchmarks/quality/deep/compare --workers 4`: 2M rows, 250 rounds, under revocations, one run of seed 1. `higher-order` is the input of the tuning above.
**Cold starts [missed the target](bugs/dcn-misses-its-quality-target.md)** of 0.2% and 90% of the gain over `fm`.

| Case | Cold: excess | Gain kept | Warm: excess | Gain kept |
|---|---|---|---|---|
| `higher-order` | +1.90% | 80% | +0.10% | 99% |
| `bursts` | +4.52% | 26% | +0.66% | 92% |
| `rare-drift` | +0.12%, with 4.9% more predicted clicks | The reference gains only 0.1% | -0.12% | 109% |

**Runs vary.** One command, on 2M rows of `generate --pairwise --higher-order` with 2 workers, gave 0.4836 and then 0.4689: 3% apart. So single runs on such labels rank settings only roughly.

No job above 20M rows has run, so the schedules with more than 250 rounds or several windows in a round are planned but hardly tested.

## Speed

| 4M rows of Criteo text | Examples/s | CPU s | Servers' CPU, us per example | Network, disk bytes per example | Rows per run |
|---|---|---|---|---|---|
| Baseline, 2 workers | 46,500 | 297 | | | |
| With bfloat16, 1 worker, at a load of 160 | 36,500 | 177 | | | |
| With the faster orthogonalization too, 1 worker | 66,500 | 127 | 5.5 | 1,660; 1,390 | 5,600 |
| The same, 2 workers | 91,000 | 155 | 7.5 | 2,600; 2,140 | 2,900 |

Each run moves the dense weights three times, 4.5 MB, which is half of the network bytes or more. Only longer runs or fewer bits can lower that.

**bfloat16.** Each trainer times a batch in both precisions at its start. oneDNN's `matmul` compiles a kernel for each shape, so batches are padded to multiples of 64 rows.
Prepacked weights gained nothing measurable over plain ones, and neither did batches of 128 or 512 rows. In float32, `sgemm` was as fast as `matmul`.

| `dcn_speed`: median us per example on one core | Gradient | Its matrix products alone | Share of their rate |
|---|---|---|---|
| AMX, bfloat16 | 21.9 | 18.5 | 85%; 67% by the least times, 14.9 and 10.0 |
| AVX-512, float32 | 53.8 | 45.8 | 85% |
| AVX2, float32 | 85.9 | 73.5 | 86% |
| AVX-512 without bfloat16 instructions, bfloat16 | 199.5 | 186.4 | Why the choice is measured |

That is the gradient alone. The baseline's whole job, at 74 us, reached about 60% of the float32 products' rate.

**The servers' step** was 12% of the job's CPU time. Newton-Schulz now keeps the matrix transposed, computes half of each symmetric product, and uses 16 lanes with AVX-512.
A block of 64 x 209 takes 310 us instead of 611, or 376 with 8 lanes. Every sum has its former order: 600 random shapes gave the former bits.

**Serving.** `predictor_speed` scores 100 raw Criteo rows on one core in 1.6 to 2.3 ms, with a p99 of 3.1 to 4.2 ms in three rounds of 600 calls. With AVX2 it takes 2.4 ms, and a p99 of 3.3 to 3.8 ms;
one earlier round, at a higher load, had 5.6 ms. From Python, the p99 was 4.0 ms.

**On an idle machine without fast bfloat16, nothing has been gained yet.** On 32 AMD EPYC cores, where the workers chose float32, 20M `pairwise,higher_order` rows
with 6 workers took these figures in three alternating runs:

| | Examples/s | CPU s | Held-out log-loss |
|---|---|---|---|
| The baseline | 247,000 (245,000-249,000) | 2,090 (2,080-2,110) | 0.4274-0.4276 |
| Commit `da696094`, before [the faster window step](window-step.md) | 247,000 (247,000-253,000) | 2,100 (2,040-2,110) | 0.4276-0.4285 |

That is 105 us of CPU time for each example, with the workers computing for 80% of their time. At this cost, 800 such cores would train 7.6M examples/s.

## Version 0.5.0

`train --model dcn --workers 7 --servers 3` read 20M rows of `generate --seed 1 --pairwise --higher-order` in 16 files, on an idle virtual machine of 32 Zen 3 CPUs.
The commits alternated, without a warm-up run. The log-loss is that of `predict` on 500,000 held-out rows, outside the timed part.

| | Start to exit, s | CPU s | Log-loss |
|---|---|---|---|
| The baseline | 100.6, 86.6, 85.9 | 2,293, 2,112, 2,087 | 0.42930, 0.42713, 0.42769 |
| `feab5919` | 69.0, 67.3, 67.9 | 1,554, 1,541, 1,524 | 0.42356, 0.42334, 0.42329 |

By the medians, 0.5.0 is 1.28 times as fast, with 27% less CPU time and a log-loss that is 1.0% lower. It keeps 23 of the 32 CPUs busy.
In the first pair, the virtual CPUs waited for the host's for 45 s and 23 s in all; in the others for at most 9 s.
