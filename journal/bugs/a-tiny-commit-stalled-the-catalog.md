# A commit of 7 bytes stopped the catalog for 16 s

A tester, which is a model, made a repository with 49,000 large files under a folder path of 984 asterisks, and then replaced its `.gitattributes`.
Every other user's reads and commits waited for that commit.

## Cause

Such a commit turns every path of the tree into a pattern, several times. Regular expressions did the escaping, and the budget did not count it.

## Fix

Escaping is done byte by byte, with the same output, so clusters at version 4 gain too. From version 5 each of those paths is charged, so the leader takes the commit for the large one that it is.

Eight kinds of rules were tried on that tree, with large and with regular files, to find other work that is not counted: many rules, rules that are slow to compile, and rules that are slow to match.
The worst that is left is matching, which has its own limit. It takes about a third of what the worst case took before.

## Cost

A commit to a tree with very long paths uses more of its budget: up to a fifth for the largest tree that is searched.

## Tests

`TestACommitPaysForThePathsThatItEscapes` in `internal/catalog/repos/trees`. `TestEscapingAPlainPathCopiesNothing` in `internal/format/gitrules`, where `FuzzEscaping` compares
the output with that of the regular expressions. With the tester's script, others wait under a second.
