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

## Right and clean, or refused

Those rules were not enough. `*.dat -filter` in a nested file gave a pointer with exit 0. Of 2,000 Zarr chunks of 6 kB, about one in seven has no NUL in its first
512 bytes and is regular, and the wide rules for the rest made git show 265 of them as modified. A plain `git status` shows fewer, and differently each time, because it trusts most files by their times.

| Option | Verdict |
|---|---|
| Refuse such a commit | No. An upload must not fail for git's sake. |
| Make small binary files regular | No. They would travel in commits, and chunks on both sides of 1 MiB have the same fault. |
| Turn the regular files under a rule into large ones | No. Retention and purges would then reach files that the commit never named. |
| Edit nested files too | Not built. Merges would need to know each, and conversions depend on content that a command cannot read. |
| **The commit excepts regular files in the root's file, and a fetch checks what git will do** | Built. The first makes the usual cases work, and the second is the guarantee, also for old history. |

A fetch does not say which commit will be checked out, so every wanted one is judged. A bad old tag therefore stops a plain clone, and the refusal
names `--single-branch`. Hiding such refs was rejected, since git would give no reason and a mirror would silently lack them. Ancestors are not judged, or one bad commit would stop every clone for good.

The test makes random histories, and clones each commit with git and git-lfs, also unchecked if it is refused. In 200 histories of 8 commits no bad clone was served. Three good ones
were refused, all with a byte order mark: git skips it on disk but not in its index, and the hub requires both readings to be sound.

## A byte order mark

`*.csv filter=lfs` after a mark, with one small CSV file, made a repository that could not be cloned. The commit read the rules as a checkout does, and so added no exception.

| Option | Verdict |
|---|---|
| Skip the mark wherever the hub reads rules | No. Git 2.39 does not skip it in a checkout: a clone of a plain git repository with such a file exited 0 with a pointer. |
| Keep the mark, and add exceptions under both readings | Not built. Earlier commits are recorded as having all their exceptions, so each commit would have to search the tree again. |
| **The commit drops the mark from the root's file** | Built, from version 4. Both readings then agree, and the next commit mends an older repository. |

With a mark on every root file, 40 random histories of 8 commits had no bad clone, and none refused except after a verbatim commit. A `.gitignore` already skipped the mark, and both files already took CRLF.
Lines that end in a bare CR are one line to git, and so to the hub.
