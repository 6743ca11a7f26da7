# Finding the source of a fork

A fork goes to a new repository, from an empty client cache, with a new header in every file. The first chunk of each file is then
unknown, and the repository has no head to offer. The client asks again only at a sampled chunk, some 64 MB into each of eight files.
The goal is to send 1.2 times the change.

| What a query is told | Sent, over the change |
|---|---|
| The file that holds the chunk | 10 |
| Also the head of that file's repository | 3.2 |
| On a miss, also the openings of likely sources, up to each file's first sampled chunk | 1.2 to 1.5 |
| The same, up to the first sampled chunk after the 256th chunk | 1.03; for a fork of a fork, up to 1.75 |
| The same, and a hit prefers the likeliest source to the oldest repository | 1.01 to 1.03 for both |

Figures are for 2 GB in 1 to 16 files with the stock client. It skips sampled chunks that lie within 256 of its last query.

An opening is about 80 MB, which takes 60 kB to describe. So a wrong guess costs little, however large the source is.
A right one leads the client to a sampled chunk, and that query gets the real answer.

## Which repositories are likely

- **Those with files of the same size.** This needs a catalog index, and every fine-tune of one model shares its sizes. Not built.
- **Those that the user has pulled from or pushed to last.** The bytes of a fork have to come from somewhere. Gateways note this in memory,
  and ask each other. It changes no stored format, and is checked against the user's access like any answer. Chosen.

It misses if the source was fetched by another account, without Xet, or before the gateways restarted. The push then costs what the second row does.
