# An operator's expiring token outlived itself through a link

**Found by** a tester, which is a model.

**How it showed.** With a token of 8 s, an operator ran `user link` on their own account, and signed in after it had expired.

**Cause.** Only the page's link asked for a token that never expires.

**Fix.** `SetLogin` asks for one too, whichever account it links. Checking only operators' accounts would leave lasting access to anybody else's.

An operator can still give another account a role or make it an operator, and that stays. It is what operators are for, and the manual says so.

## Cost

Version 5. An operator whose tokens all come from the provider needs `granary admin-token` to link somebody.

## Tests

`TestAnOperatorsExpiringTokenLinksNobody`.
