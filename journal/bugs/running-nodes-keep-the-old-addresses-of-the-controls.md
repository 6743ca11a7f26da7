# After every control node moved, running gateways and stagers kept the old addresses

**Found by** a tester, which is a model.

**How it showed.** The operator edited every key file and ran `replace` for all five, as the manual says. The gateway answered 503 until it was restarted.

**Cause.** A node took up a changed key file's credentials, and not its `controls`. No control node was left at an old address to give it the new ones.

**Fix.** It adds the file's addresses to those at which it looks for the leader. A node that was started with `--controls` still goes by that flag.

**Cost.** It also goes on asking the old addresses, as after any replacement.

**Test.** `TestARunningNodeAsksTheControlsOfAChangedKeyFile`.
