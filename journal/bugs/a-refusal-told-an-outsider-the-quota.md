# A refusal told an outsider the owner's quota

A tester, which is a model, offered a large file for a pull request, and the 413 named the owner's quota, which only its members may see.

The gateway's early check and the commit's both put the figure in their text. Someone who may not write now gets a text without it. The commit's text changes at version 5.

## Cost

None. An outsider can still learn how much room is left by offering files of several sizes, as with any limit that refuses.

## Test

`TestARefusalTellsTheQuotaOnlyToWriters` in `internal/gateway/hub`.
