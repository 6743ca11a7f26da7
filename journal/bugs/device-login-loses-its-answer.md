# One lost answer made `hf auth login` wait in vain

**Found by** a tester, which is a model.

**How it showed.** The connection dropped on the poll that carried the token. Every later poll got `authorization_pending`, while the page said that the device was signed in.

**Cause.** The first claim deleted the approval, and a missing approval means one that has not come yet. A lost denial had the same effect.

**Fix.** An approval stays until it expires. A device that asks again gets the same token with a new secret, and the lost secret ends.
If the token has been revoked, the device is denied.

A new token for each claim would let a hostile device keep changing the id that its user must revoke. Deriving the token from the device's secret
would make repeats free, but that secret is in the catalog's log.

## Cost

Version 5: three fields. The device's secret can replace its token for up to 15 minutes after the approval, where it used to work once.

## Tests

`TestADeviceThatLostItsAnswerGetsTheSameTokenWithANewSecret`. `TestDeviceLogin` expected the endless `authorization_pending`. It now checks that
only one secret works at a time, and that a revoked token does not come back.
