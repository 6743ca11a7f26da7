# Saying which tensors changed

A commit's page said "3.3 MB → 3.3 MB, not compared" of the one file that a reviewer cares about. Headers say which tensors were added, removed or reshaped. The hard part is "changed", without reading the weights.

| Option | Verdict |
|---|---|
| Store a hash of each tensor at upload | Not built. It is exact, but adds a pass to every push, and says nothing of stored files. |
| A tensor has changed if one of its chunks has | Wrong. A chunk at its edge also holds a neighbour. |
| The same, for chunks wholly inside it | Wrong. After a changed neighbour, the two versions can be cut at different places for a chunk or two. |
| Read the bytes at the edges | Not built. Each read brings a stripe from the hosts, twice for each of hundreds of tensors. |
| **Say "changed" only with a proof, and otherwise "undecided"** | Built. |

A cut depends on only the 64 bytes before it, unless the chunk is at its least or greatest length. So a cut that one version has and the other lacks proves a change, as does a chunk inside the tensor with the same place and another hash.
`TestNoVerdictIsWrongAndLargeTensorsGetOne` checks 1,200 random tensors against their bytes. What stays undecided is small tensors such as norms, and frozen ones beside changed ones. For those the page bounds the bytes that can differ.

**By how much.** A patch's index gives the length of each block of about 1 MiB, which is shown as a share of the tensor. The count of changed elements is only in the blocks themselves, sorted by class and not by place.
The hub chooses a patch's base, so it need not be the version that the page compares with. The page marks that.

**The undo's deadline** was first taken from the grace that the last backup recorded. That is missing in a cluster's first ten minutes, and stale after `--gc-grace` changes, so the page now asks the leader.
