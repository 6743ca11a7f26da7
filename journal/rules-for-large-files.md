# A rule in `.gitattributes` for every large file

## Problem

git-lfs fills in only files that a rule names. `git clone` exited 0 with a 130-byte pointer for `weights.dat`, a 5 MB CSV file, or any
large file of a repository from the first release.

| Option | Verdict |
|---|---|
| A wide default list, and a note in the manual | Built first. The result was still wrong for every other name. |
| One rule, `*` | No. Git would show every regular file as modified. |
| The gateway edits the file | No. Commits would race for it, and merges and undos do not pass through that code. |
| A rule by extension, always | No. One long `vocab.json` would make `config.json` look modified. |
| **The commit's step adds the narrowest rules that have room** | Built. Exact paths up to 32 KiB, then five wider forms with 8 KiB each. |

## What it took

- The catalog must read the file, so it keeps up to 256 KiB of it, and `granary pull` fetches it whole. The gateway hands in an older one that is in bundles.
- A commit records that all its large files have rules, so its child checks only what it adds. Otherwise, or if the file is replaced, it goes
  through the tree, up to 50,000 entries.
- Added lines have their attributes in an unusual order. A merge compares the files without them, and adds them again.
