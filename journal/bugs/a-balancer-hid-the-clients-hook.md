# A balancer hid the client's hook

**Found by** independent testers, which are models, with a local proxy in place of AWS's balancer.

**How it showed.** A bucket batch whose answer was lost was sent again, and undid a colleague's later change.

**Cause.** The hub gives cookies only to a client with the library's hook, which it knows by `X-Amzn-Trace-Id`. The balancer turns `UUID` into `Root=...;UUID`, and any `Root=` was taken for no hook.
One line above, the balancer's own header passed for the hook's, so an unlabelled download was taken for no download.

**Fix.** Both ask for a field without `=`. To accept any field but `Root` and `Self` would have let a tracing library's `Parent=` and `Sampled=` pass for the hook.

**Tests.** `TestALoadBalancerNeitherHidesTheClientsHookNorPassesForIt`.
