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
