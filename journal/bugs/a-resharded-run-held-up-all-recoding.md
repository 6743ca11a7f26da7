# A resharded run held up all recoding

**Found by** a model, as an independent tester.

**How it showed.** An adapter's small tensors were dealt to four ranks. Recoding those files read their base from slow hosts one chunk at a time, and another
repository's step was still plain after 100 s.

**Fix.** The one for [reordered files](recoding-made-a-reordered-file-unreadable.md), `ea88b31e`, cured this too. Such a patch would be dear to read, so the coder
now leaves the bundle plain before it reads any base. The tester's script fails on the sixth release, and now has the other step recoded after 9 s.
`granary_bundles_left_plain_total` counts the four ranks' bundles as `new_base`.

**Cost.** Those files are stored whole once. Repositories are still recoded one after another, so a long history delays the others.

**Test.** `TestAVersionLeansOnlyOnWhatIsCheapToRead`.
