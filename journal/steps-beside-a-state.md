# Steps beside a state save

While eight writers saved more than staging holds, other runs' steps took 3 to 4 times as long, and up to 8.5 with nodes dying. The goals for the slowest step are 1.5 and 3.

## What a step passes, and how

| For | Rule |
|---|---|
| Room | A pack may use the room that large uploads leave. Those wait before they evict bases, up to half of staging. A surge evicts large copies before packs |
| Memory | A user's freed upload buffer goes to the repository that has least |
| Hosts | Bundles of up to 16 MiB are placed ahead of a backlog. A step's reads pass those of repair |
| SHA-256 checks | A user's steps have a share of the gateway's checks apart from that user's other files |
| Cores and links | While a step is on a node that has a backlog, large uploads and their checks pause, and no large placement starts |

## Figures

**The goal of 1.5 is missed.** These are single runs on four cores of a very busy machine, of which all the hub's nodes shared two. Calm steps took 1.37 s, and the hosts' links allow the state 30 s.

    bench beside --parts state --state 1600MB --step-size 320MB --pause 1s --stagers 4 --up=--staging-size=600MB --hosts 40 --host-bandwidth 4MB --seed 1

| Further flags | The slowest step | Over calm | The state is on the hosts | Most shards with one of ten providers |
|---|---|---|---|---|
| None | 5.0 s, and the median 2.0 s | 3.7 | 45 s | 3 |
| `--kill gateway,stager,leader` | 3.8 s | 2.8 | 49 s | |
| `--provider` | 6.4 s, as its hosts died. Then 3.5 s | 4.7 | 48 s | 4 |
| `--fleet rough --stager-link 150MiB` | 4.7 s | 3.4 | 97 s, which is unexplained | 4 |

That killing nodes did better shows the noise, so it does not prove the goal of 3. That run also ended before its last download, because the benchmark asked a gateway that it had killed.
The step that met the provider's death spent 3 s in its commit. No rule was timed by itself.

## Wrong guesses

- At first only stagers paused, and only uploads and checks (`531e52e3`; `2c120687` has a switch and a script to time each pause by itself).
  With the hub on one core, the slowest step then took 8 to 12 times as long as a calm one. With gateways and placements pausing too it was
  no better there, and spent 9 s in its SHA-256 check, during which bulk had gone on. Checks now have the right of way too. The table has twice the cores, so it does not show what that gained.
- A pause for every step would leave bulk a quarter of the time for good in a lab whose steps never end, however idle the cores. After 1.5 s bulk therefore pauses only while the cores are full.
  So a longer step shares a full link with bulk as TCP does.
- A check counted as a step's if its repository had had a patch within a minute. A state that was saved to the same repository then never paused. Each leg is now judged by its own bundles.

## What is left

A placement that has begun goes on, since a pause would make its hosts look slow. A node pauses only for its own steps, which is too little where nodes share cores.
With 150 MB on each stager, bases do not fit beside one upload, and steps took up to 18 times as long.
