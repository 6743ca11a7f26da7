# Mirrors misread some names

**Found by** models, as independent testers.

**How it showed.** The upstream's datasets `org/raw`, `org/commits` and `org/tree` did not exist. And `granary pull gpt2` was refused, where `hf download gpt2` worked.

**Cause.** A path was first read as a name with no owner, followed by a route. The pull demanded an owner.

**Fix.** A path that is a whole name followed by a download's route means that. The pull accepts a name with no owner, and writes `-` for the owner on its own routes.

**Tests.** `TestWhatAURLAsksOfTheUpstream` in `internal/gateway/mirror`, and `TestHAProxyKeepsTheFirstReadersOfAMirrorWaiting`.

**Cost.** A branch that is named like a route, such as `raw`, needs the model's name with its owner.
