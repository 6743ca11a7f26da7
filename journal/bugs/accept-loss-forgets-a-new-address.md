# `--accept-loss` undid the new address of the node that it named

**Found by** a tester, which is a model.

**How it showed.** Three machines were replaced at new addresses. The command that `control status` then advised put one back at its old address, and the hub ran on four.

**Cause.** A second declaration for a name overwrote the first, even if it gave no address.

**Fix.** It keeps the earlier address unless it gives another. That costs nothing.

**Test.** `TestAcceptingALossKeepsANewAddress`.
