# What the cache keeps

Under LRU, a checkpoint of 140 GB pulled again and again through 100 GB never hits. The known cures all distrust
a page that they have seen once, but here such a page is usually a release or a push that is about to be read again.

## Method

Traces of one gateway with 1,000 pages, 50 of them the LRU memory in front of the policy under test. Each starts with
the cache full of everyday data. A release has 53 pullers, which is 2,500 over 47 gateways. The traces are in
`internal/cache/policy_test.go`. The rivals are in commit `3516d2f`:

    go test ./internal/cache -run NONE -bench Rivals -benchtime 1x

| Misses | Reads | LRU | S3-FIFO | W-TinyLFU | LIRS | **Ours** | Belady |
|---|---|---|---|---|---|---|---|
| Loop of 1,400 pages, 5 passes | 7,000 | 7,000 | 7,000 | 5,367 | 2,385 | **2,250** | 2,000 |
| Burst: all arrive in 1 s | 74,200 | 1,400 | 1,400 | 3,194 | 2,165 | **1,400** | 1,400 |
| Arrivals over 10 minutes | 74,200 | 28,174 | 29,783 | 24,140 | 26,996 | **26,037** | 6,903 |
| The same, a release of 700 pages | 37,100 | 700 | 700 | 2,167 | 1,350 | **700** | 700 |
| Release with Zipf pulls and pushes | 84,792 | 6,235 | 6,587 | 9,043 | 7,541 | **6,154** | 3,819 |
| Zipf pulls and pushes alone | 31,728 | 13,103 | 10,774 | 10,430 | 12,484 | **12,543** | 7,005 |

## Choice

Ours lets every new page in, as LRU does, and applies LIRS's test of reuse distance only to a page that comes back.
It is the only one that both holds the loop and fetches a release once: LIRS and W-TinyLFU fetch a release that fits
two or three times, which alone would miss the goal of 1.2. The price is everyday traffic, where it has 20% more misses than
W-TinyLFU. These are simulations with one seed, and our constant was tuned on them, while the rivals have their usual settings.

No policy helps much when arrivals are spread and the release does not fit, since reads are then nearly uniform.
That case is what sharing between gateways is for.

## What failed

- The first version compared a returning page only with pages used once. Everyday pages kept their protected half
  through the loop, which missed 42%.
- Admitting a page whose previous use was simply later than the victim's gave 35.3%, because eight files read at
  slightly different speeds reorder the loop. A margin of 1.5 gave 32.1%, the least that 950 pages allow. Margins of 2 and 3 were slow to
  drop the earlier traffic: 37.7% and 43.6%.
