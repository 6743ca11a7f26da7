# Ending chains between steps

## Problem

At full size the median rank had its last answer 1 to 3 s after it had read. In step 7, the stagers' machines were 85 to 95% busy or stolen from the first second to the fourth, and most ended within half a second of each other. So they needed less to do, and no better sharing.

No pass stood out in a stager's profile: decoding 23%, writing files 13%, BLAKE3 10%, checksums 8%, SHA-256 8%, encoding 5% and LZ4 5%. But a bundle that [ends its chain](chains.md) costs 3.3 to 3.7 times one that is kept from memory, and about a quarter did.
Their patches also grow with the run. Step 7 stored 1.7 times what the trainers had sent.

## Options

The shares are from a model of the rules, in which a patch over k steps costs k^0.72 of one. They are means of 120 steps.

| | Bundles coded again in the step | Stored as patches, over the trainer's | Mean depth | Verdict |
|---|---|---|---|---|
| Chains end at a depth of 3 to 6 | 23% | 2.05 | 3.0 | As it was |
| At 5 to 8 | 15% | 1.90 | 3.8 | About a tenth of a stager's work, by arithmetic |
| Staying longer on an intermediate | 16 to 29% | 1.83 to 2.68 | 3.1 to 3.9 | No gain |
| **At 5 to 8, between steps** | None | Not modelled | Not modelled | Chosen |

The draw is as it was: a bundle's hash and depth say that no next version may lean on it. Once the step has ended, the stager now codes that bundle itself again, from memory, and replaces its patch. The next version finds a depth of 1 or 2.
If there is no calm, as on a stager that many runs keep busy, the next version ends the chain as before. A version that wants a new base gets that at once, and its large patch is never stored.

Such a version is stored twice, and the longer chains pay for most of that. The price is a cold read's: by [the earlier figures](chains.md#what-cold-reads-pay), a level costs up to a tenth more bytes and a fifth more of a gateway's CPU. We did not time it again.

A stager also forgets a version in its memory once it hears that another has made the next. At full size that memory holds 112 bundles, and the stagers that had more took up to 28 from the base. This was not timed by itself.

## Measured

`bench scale --preset large --size 4GB --steps 16 --rest 3s --servers 0 --stagers 4 --stager-cores 1 --faults= --seed 2`, in turn on a 32-core EPYC. Its host was busy, so the table has the seconds that its cores waited. The third pair is the most alike.

| Three runs each | `8808f2d8` | `485746e9` |
|---|---|---|
| Waited for the host, s | 1,448; 175; 440 | 1,195; 2; 433 |
| The median stager's CPU in a push of steps 8 to 16, s/GB | 3.5; 2.0; 2.7 | **2.0; 1.5; 1.8** |
| The median push, s | 6.07; 2.94; 3.97 | **3.54; 2.45; 3.09** |
| The slowest, s | 7.26; 3.58; 4.54 | 4.99; 2.96; 3.80 |
| Stagers' CPU with the work between steps, s/GB | 4.18; 2.37; 3.30 | 3.52; 2.35; 3.06 |
| What stagers sent, over the patch | 12.1; 11.8; 12.1 | **12.3; 12.4; 13.0** |
| Chains ended between steps; during them | | 146 each; 0, 0 and 3 |

In the quietest run a stager took 1.4 CPU s/GB in the third step, and 1.5 in the sixteenth.

## Where the stagers' bytes go

In step 7 at full size they sent 15.2 times the patch. The shards, spares and feed are from metrics, and the fills are the remainder.

| Part | Times the patch | Could it go? |
|---|---|---|
| The packs' 30 shards | 5.5 | No |
| Two more staged copies | 3.5 | No |
| Spare copies, for 84 of 161 packs | up to 0.9 | They keep a slow stager out of the way |
| The feed's two copies, and one read | 2.8 | One copy, if readers could find the coder |
| The second holders' fills, and moved bundles | about 2.5 | Yes, but a dead keeper's step would then read hosts |

**The goal of 10 is missed.** A step that stores no more than it was sent costs 8.3 on four stagers, and every chain's end adds to that.

## Thirty steps, dense steps, and the first

These are single runs on four loaded cores: of 650 MB and from before this change, unless said.

- **32 steps** stored 1.7 times the trainers' patches. Stagers sent 8.8 times the patch in step 3, and 8.5 to 20 in steps 27 to 32. No new base was due yet. The model has them from about step 26, and they then double what a run stores.
  Times were disturbed, and staging never filled.
- **32 steps with short staging,** after the change: 270 MB with `--change trained`, and 300 MB on each of four stagers. They evicted 0.6 GB, made three new bases, and read nothing from hosts. The commit took 1.1 s in step 17 and in step 30; earlier steps ran beside tests.
  Patches of 2% end half of their chains by size, and so still during a step. Gateways staged 11 of about 256 bundles plain, and 12 before the change. We did not find out why.
- **Dense steps** store only 1.1 times their patch, but that is a fifth of the weights, and stagers send it nine times. System calls and AES were half of a profile, and decoding an eighth. We found nothing to tune in the coding.
- **The first step** took 7.39 s at full size, as the median one did. Its 3.7 times the floor includes filling holders and memory after it. Filling second holders beforehand would copy every large upload once more, so that stays unmerged.
