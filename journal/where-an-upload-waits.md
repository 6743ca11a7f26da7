# Where an upload waits

A bundle is safe with 3 staged copies or with 30 shards. Staging writes every byte three more times,
so it is fair to ask whether an upload should go straight to the hosts and use staging only when
they are late. And if it stages, how long should it then wait for the hosts?

## Options

- **Stage first.** Copy to three stagers as the bytes arrive, answer, and place in the background.
  The manifest waits for placement once, at most `--placement-wait`.
- **Place first** (commit `00a09b8`, removed in `5cee5f8`). The gateway codes the bundle and sends the
  shards. If they are not all synced by a deadline, it stages the bundle and keeps the shards it has.
  The experiment recorded the key after the shards left, which spared it one catalog step.

## Measured

The binary of `00a09b8`, on four quiet 8-core EPYC virtual machines, each with a whole cluster on its
own disk: 100 hosts, 50 ms away at 12.5 MB/s. Each machine had its own seed and ran all six settings,
in a rotated order, with the stock client:

    bench ship --attach DIR --size 256MB --files 4 --repeats 0 --pushes 16 --pullers 0

Seconds are the median of the four machines, with the worst in brackets. With 16 pushes, p99 is the
slowest. Staging writes are the stagers' disk writes over the bytes stored. Drain is the longest wait
for staging to empty after a block of pushes with slow hosts.

| Design | p50, healthy | p50, 5% slow | Slowest, healthy | Slowest, 5% slow | Ratio of the slowest | Staging writes | Drain |
|---|---|---|---|---|---|---|---|
| Stage first, wait 0 | 0.58 | 0.57 | 2.17 (2.37) | **1.83** (1.99) | 0.80 to 1.03 | 3.0 | 0.7 s |
| Stage first, wait 0.5 s | 0.68 | 0.72 | 2.23 (2.53) | 2.14 (2.38) | 0.91 to 1.26 | 3.0 | 0.5 s |
| Stage first, wait 2 s | 0.70 | 0.81 | 2.44 (3.00) | 2.89 (3.57) | 1.10 to 1.33 | 3.0 | 0 |
| Stage first, wait 10 s | 0.71 | 0.73 | 2.37 (2.65) | 2.70 (3.02) | 1.00 to 1.30 | 3.0 | 0 |
| Place first, deadline 0.5 s | 0.71 | 0.76 | 2.86 (3.06) | 2.67 (2.89) | 0.91 to 0.95 | 2.4 to 2.8 | 0.9 s |
| Place first, deadline 2 s | 0.72 | 0.74 | 2.23 (2.28) | 2.60 (2.79) | 1.08 to 1.27 | **0** | 0 |

Ratios below 1 show how noisy the slowest of 16 is: about 20%.

## Choice

Stage first, with a default `--placement-wait` of 0. It is the fastest in every column of seconds,
and the only setting under which no host can touch a push. A wait buys no promise, since three
copies already keep the first one, and it shortens the time in staging by less than a second.

The default later became 2 s, in a form that the table does not cover: the SHA-256 check counts towards it, and it adds at
most 2% to the upload's time, which is less than the noise above. That time is taken from the age of the write token, which every gateway can read.

Place first with a short deadline is the worst of both: a full bundle needs at least 0.5 s on these
links, so nearly every one pays for the deadline and is then staged anyway.

## Wrong guess

We expected place first to be far slower, because the stock client starts with two uploads and each
would wait about 0.6 s for its answer. With a 2 s deadline it was only a quarter slower at the median,
and it never once used staging. These pushes have at most four bundles, so the client's limit hardly
bites; larger ones were not measured. It would be worth another look if stagers' disk wear became the
main cost, and for a bulk import, where nobody waits.

## Holding a client while staging is full

| Held | How | Why that way |
|---|---|---|
| A write token | 200, then a space every 10 s | A refused token breaks the client's process. Write tokens last a minute, so the client asks every 30 s |
| A bundle | The body is read, then 200 and spaces | The client drops a body that is unread for 30 s |
| A bundle, with no memory for it | The body is discarded, then 200 and spaces, and no JSON | The client sends it again, into memory kept for it |
| An LFS part | The answer is late | The client sets no time limit |

`huggingface_hub` 2.9.0 with `hf_xet` 1.8.2, and 1.32.0 with 1.7.0, finished by themselves after being held for 15 minutes in these ways (LFS with 2.9.0 only).
