# A read that waited showed what was made after its caller lost access

**Found by** a tester, which is a model.

**How it showed.** A user's reads waited for memory. The user was disabled, and the owner made a branch, a discussion and a comment. The reads then showed all three.

**Cause.** Access was checked on arrival, and later queries are answered from the catalog's present state. Any wait in between does it, also one for the request's own body.

| Option | Why not, or why |
|---|---|
| Check again after each wait for memory | It misses slow bodies and a slow leader |
| Check again after every query | One more round trip to the leader for each |
| Check access inside each query | Users could no longer share cached answers |
| **Check again after a query, if the gateway has heard of a withdrawal since** | Chosen. Every reply already names the last command that may have ended a right, so an answer that is too new brings that news with it |

A request that has made its change is not checked again, since it must report the change. A search enters no single repository, so it now describes the head that it found and not the present one.

**Cost.** Two locks for each query. After any withdrawal, each request that is under way shares one more confirmation.

The operator API reads the catalog without a `Lookup`, and its only wait before that is for the body. So it authenticates again once the body has come.

**Test.** `TestAReadShowsNothingThatWasMadeAfterItsAccessEnded`.
