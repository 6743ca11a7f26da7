# One user's slow pushes took all of a gateway's upload buffers

**Found by** a tester, which is a model.

**How it showed.** One user pushed to three repositories at 200 kB/s each. Another user's push then waited until one of those bundles had arrived whole, with staging empty.

**Cause.** The rule that keeps room for a newcomer counted by user and repository, so each further repository was a newcomer. Tiny buffers were exempt with no bound for each user, so one user could also take the headroom for small commits.

**Fix.** The rules count the user's total. Only a user's first large buffer may take the last room, and one user gets half of the headroom.

The rule that the tester suggested, applied alone, lets a user's first repository keep the second out for as long as it sends. So a repository with a buffer yields to one of the same user that waits for its first.
Our first version let the same user's tiny buffers eat into the newcomer's room, which the new test caught.

## Cost

One user with many repositories can have 27 of the 31 buffers of a gateway of 8 GiB, and 2 of 3 with 1 GiB. A third repository of theirs then waits its turn.
Several slow users can still take all buffers between them.

## Tests

`TestOneUserWithManyRepositoriesLeavesMemoryForOthers`, `TestAUsersRepositoriesTakeTurnsAtItsMemory`.
