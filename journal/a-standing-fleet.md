# Followers between steps, and sites

**The problem.** Each step began with a call to the tracker and up to 24 handshakes. The first server to announce had no peers, so 16 servers took three copies
of a patch. A server that joined between steps found nobody, and took 0.87 copies from the hub.

## Choices

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do a step's first orders come from? | A *fleet*: a swarm with no parts, of the followers of one revision and filter. Each new swarm inherits its stripes and sources | The last step's swarm: a canary and `prod` share that, so the canary's next step would lack most stripes |
| Access | A ticket for each set as before, fetched beside the first pieces | One ticket for the fleet: it would open files and bases that the hub never checked |
| A member that does not come | Its stripes are reserved until nobody has arrived for 0.3 s. A follower whose pulls fail leaves the fleet | The 2 s of a tracker's handover |
| Keeping connections | Offers by HTTP/2, and parts by HTTP/1.1 | Offers by HTTP/1.1: leaving a list unfinished closes its connection |
| Sites | The client mixes the site into the set's id. The hub needs no change, and sites' swarms land on different gateways | A third level of importers: sites often cannot reach each other |

## Figures

All are single runs on four cores of a busy machine. Nothing was timed on a quiet one, so the gain in a step's time and CPU is not known.

`bench sites --servers 6 --rack-size 3 --away 40ms,150ms --size 64MB --link 5MB --steps 2`, in copies over each link:

| | Parts | With listings, recipes and announces |
|---|---|---|
| A whole checkpoint | 1.13, 1.31 | 1.13, 1.32 |
| A step | 1.00 in all four | 1.16 |
| Two steps at once, after a cut | 1.31 | 1.44 |
| A server that joins | | under 0.001 |

A later run with `--pause 3s` gave 1.38, 1.15 and under 0.001 in all, but **2.13 after the cut**. We did not find out why.

In the simulation 16 followers take 1.00 copies, 400 in racks 1.00, and 200 of which a fifth misbehave 1.22.

**A wrong guess** was that sites needed nothing more. Behind a slow link the simulation took 1.96 copies, because a fetcher's excuse ran out 30 s after it got
its stripe, and every starved server then took it over. The excuse now lasts while most stripes are being waited for, and the test holds it under 1.5.

## Recipes

A server's recipes are about a 600th of a 2% patch, so a site of more than about 300 servers would pass 1.5 copies however well it shared its pieces. From 100 followers
and 16 KiB on, a server therefore takes only a digest from the hub, and the recipes as the parts of a swarm. Smaller sites keep the preview, which saves round trips.
A test with two servers forces this path, and no site of 100 real followers was run. Each server still gets its own listing and plans.
