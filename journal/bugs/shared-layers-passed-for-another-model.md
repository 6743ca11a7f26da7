# Shared layers passed for another model

**Found by** an independent tester, which is a model. [One of our own fixes](other-weights-passed-for-a-conversion.md) had caused it.

**How it showed.** True conversions of Deformable DETR and Zamba2 were refused. `torch.save` keeps every name of a shared tensor, and safetensors keep one.

**Cause.** The further names looked like repeated layers.

**Fix.** Of the names that an archive has for one place in one storage, only one must match. That holds only if the `config.json` is no newer than the safetensors.
Small random models of both kinds, saved by `transformers`, are now released.

**Not chosen.** Allowing such names always. A deeper model that repeats its base's modules without copying them has the same archive, and only its new configuration shows the difference.

**Tests.** `TestLayersThatShareWeightsNeedOneNameInSafetensors` in `gateway/examine`, and three cases of `TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse`.

**Still open.** With no `config.json`, or a newer one, such a model needs `--force`. The tester's script has none, so it stays as a known issue.
