# A sidecar passed for the weights

**Found by** an independent tester, which is a model.

**How it showed.** A commit was released although only macOS's `._model.safetensors` was left of its weights. A sidecar of an earlier push also made a whole commit pass for two pushes.

**Cause.** The comparison with what servers have went by the names' endings.

**Fix.** It leaves sidecars out on both sides.

**Test.** `TestASidecarIsNoWeights` in `gateway/pullapi`.
