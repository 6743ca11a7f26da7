# A revoked token's approval still gave a device a token

**Found by** a tester, which is a model.

**How it showed.** A token approved a device login and was revoked. The device then collected a token that never expired.

**Cause.** The approval did not record which token had given it.

**Fix.** It does, and the claim is denied if that token is gone.

## Cost

Version 5: one field. A person who signs out in the second between approving and the device's next poll must log the device in again.

## Tests

`TestAnApprovalEndsWithTheTokenThatGaveIt`.
