# Stagers whose syncs failed were shown as well

**Found by** a tester, which is a model, from a public report about another system.

**How it showed.** With every `fsync` failing on three of five stagers, uploads waited, and `status` and `nodes` named nothing.

**Cause.** A probe wrote nothing, and a failed write was known only to its sender.

**Fix.** The store [checks that its disk writes](dead-disk-counted-as-up.md). While that fails or hangs, the node is `unwritable`: it gets no new pieces, `status` warns, and `nodes` gives the error.

**What was rejected.** Failing the probe would have needed no new state. But the node would be lost, and nothing is rebuilt or placed from a lost node. If three stagers, or 21 hosts, turned read-only, bundles that can be read would be stuck.

**Cost.** A new field in a probe's answer, a new state in `status --json` and in the metrics, and an alert. An older leader ignores the field, and sees a node with no room.

**Tests.** `TestProbeSaysWhatTheDiskCanDo`, `TestFailedRequestHasTheDiskCheckedAtOnce`, `TestUnwritableNodeIsReadAndGetsNothingNew`, `TestFailedDisksAndUnreadableShardsAreFound`.
