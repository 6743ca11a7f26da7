# Fuzzing what decodes outside bytes

There were 28 fuzz targets. They covered recipes, patches, byte planes, safetensors headers for patches, git's protocol, cards, listings
and pull's notes. 25 more now cover the rest. `make fuzz` runs them all, and `go test` runs their seeds.

Each ran for 1 to 12 minutes, mostly on two workers of a busy machine: 105 minutes and 57 million executions in all, 42 million of them in the older targets.

| New targets | What must hold | Executions |
|---|---|---|
| `.gitattributes`, `.gitignore`, ref names | git agrees; after `Cover`, git filters every large file | 48,000; 61,000; 75,000 |
| A pull's `--include` | Python's `fnmatch` agrees | 850,000 |
| Catalog commands and queries, in scripts of up to 19 | no panic; two replicas write the same; every ref leads to its regular files | 630,000 |
| Requests to the Hub, pull, LFS batch and admin APIs and the pages | no 5xx but 501; nothing of another user's private files | 27,000 |
| Markdown, inside the real page | an HTML5 parser finds no script, and the page around it is whole | 74,000 |
| Tickets, passes, signed text, backups' indexes | only what was signed opens | 580,000 to 3.3 million each |
| Key files | a refused file changes nothing; the cluster stays the same | 180,000 |
| Announces, offers, reports | counts add up; nothing outlives its server; the status can be encoded | 310,000 to 490,000 each |
| Compaction, ranges of URLs, protection patterns, parameter counts, JSON's size, sizes, `--config` | a plain model agrees | 150,000 to 2.8 million each |
| Stamps, kept copies' URLs | round trip | 430,000; 370,000 |
| An import's source | refs name commits that are copied; requests stay at the source | 800,000 |

## What broke

| Input | What happened | Fix |
|---|---|---|
| In `.gitattributes`: `*.bin filter=lfs # weights`, a byte order mark, a NUL, a no-break space, a macro that unsets the filter, `"\x61"`, `?` against `é`, `[b-a]`, a class that holds `/` | The hub took a large file for covered, and git did not. No rule was added, so a clone had the pointer. | Lines are read as a checkout reads them, and patterns match bytes. |
| Such patterns in `.gitignore` | The hub and git ignored different files. | The same matcher. |
| A pattern of `[[:` repeated | 200 kB took 9 s to compile, which a commit does inside the catalog. Found by timing the old matcher against the new. | The same; it takes 5 ms. |
| A pull's report with `millis` of 2^47 | The pull began before the year 0, so the status could not be encoded while the report was kept, for an hour. | Reports are at most 34 years long. |
| A card with `<dd><div><dt>` | A browser ends the `div` early, and its end tag then closed the page's columns. | No element around a document is of a kind that a document can have. |
| `--include '[z-ab]'` | It matched nothing, where `hf` matches `b`. | An empty range is dropped. |
| A control node's name that is not ASCII | Its address was escaped, and then refused when read back. | It is kept as typed. |

Two differences are left on purpose: old releases of git let `a**/b` cross folders, and Python negates `[z-a!b]`.

## What was learnt

- **The oracle found more than the mutations did.** The first, second, fourth and sixth rows came from seeds that were written while reading the code, with git, Python or
  the JSON encoder as the judge. The older comparisons with git drew only well-formed lines, and read the working tree, where git skips a byte order mark. A checkout reads the index.
- **Go's minimiser takes nearly all of a slow target's time.** With 2 s for each new input, the `.gitattributes` target ran 13 inputs a second, and with five tries 160.
  `make fuzz` limits it. The slow targets also started from a few thousand generated inputs, which are not kept.
- **Measure what a target reaches.** The catalog's first ran 700,000 times while it took every unaudited command for a query; those runs are not counted above.
  Its corpus now reaches 68% of the statements in `repos`, `files`, `storage` and `accounts`. It hardly enters duplicates, compaction, device logins or hand-overs.

Hosts' listings and digests, the tracker's answers and the sign-in provider's have no target. A library decodes each into fixed types.

## The parsers added since `d8ac3a65`

Each target ran for 30 s on two workers of a busy machine, and the last two rows for 150 s. That is a shallow search, above all for the slow targets.

| What is parsed | Targets | Executions |
|---|---|---|
| Patches, and their Huffman codes | `FuzzDecode`, `FuzzRoundTrip`, `FuzzHuffman` | 16,000; 4,500; 99,000 |
| Requests for patches, and the headers that plans come from | `FuzzRequest`, `FuzzHeader` | 440,000; 380,000 |
| A pack's index, without and with intermediates | `FuzzMember`, `FuzzDeepMember` | 350,000; 430,000 |
| A body from `granary push` | `FuzzParse` in `format/pushed` | 450,000 |
| A pull's plans and pieces, previews, and recipes' digests | `FuzzAnswer`, `FuzzAPreviewThatIsCutShortSaysNothing`, `FuzzParseDigest` | 810,000; 200,000; 520,000 |
| Patterns for `--delete` | `FuzzMatcher` | 480,000 |
| Mirrors' URLs | `FuzzAURLNamesOneRepository` | 110,000 |
| Checkpoints' names and indexes | `FuzzAWholeCheckpointHasNoGap`, `FuzzSplitStepTakesOnlyNumbers` | 160,000; 350,000 |
| Uploaded bytes, in the search for bases | `FuzzAPlanStaysInsideItsFiles` | 9,000 |
| A bucket's batch | `FuzzABatchIsRefusedOrCanBeListed` | 77,000 |
| `config.json` with Python's numbers | `FuzzSettingsAreAlwaysJSON` | 60,000 |
| Reports and announces | `FuzzNoReportSpoilsTheStatus`, `FuzzAnnounces` | 110,000; 63,000 |
| Requests about parts, releases, buckets and plans; passes; uploads' cookies | `FuzzRequests`, with new seeds | 6,100 |
| The catalog's commands and queries | `FuzzOperations` | 170,000 |

**One thing broke.** The query `GetReplaced` panicked for an entry that is older than a repository's first commit. We know of no request that makes a gateway ask that.
The catalog's count is of a run after the fix.

A seed of `FuzzRequests` still asked for patches at their old address, so it no longer reached that code. A target that accepts any refusal does not notice a route that has moved.
`FuzzHuffman` ended with "context deadline exceeded" just as its time ran out, and named no input. With `-fuzztime 200000x` it passed.

No target reads the client's own notes of its last push and of the links in its cache, or the records that nodes send each other with a bundle. A library decodes those into fixed types too.
