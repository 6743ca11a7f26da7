# Other weights passed for a conversion

**Found by** independent testers, which are models.

**How it showed.** A `.bin` was pushed beside older safetensors and released, and servers loaded the safetensors. One `.bin` had a few changed rows. Another repeated the older layers.

**Cause.** [The comparison](a-bin-was-judged-by-its-age.md) took 4 KiB of each tensor, and compared sets without names, since the names are in a pickle.

**Fix.** The pickle is decoded as data (`checkpoint.ReadStateDict`), and every byte is compared. A name that both formats have must have the same type, shape and bytes. A name that only one has
must equal a tensor of the same layer in the other, and must not be one of the other's names with new numbers. The gateway sends 102s meanwhile, so that the client waits.

**A wrong guess.** I first required equal names, but for tied weights. Files from torch 2.16 and transformers 5.27 showed that `save_pretrained` renames a ViT's tensors, so a true conversion was refused.
With the rule above, Llama (also tied, in fp8, and with 450 layers), GPT-2, BERT, T5, BART, ResNet and ViT pass. Mixtral does not, since its experts are fused in only one of the formats.

**Tests.** `TestTwoFormatsAreOneModelIfTheirTensorsAreTheSame` has real pickles in place of a placeholder, and 11 of its cases failed before. Also `TestAStateDictOfTorchNamesItsTensors`,
`TestAPickleWithMoreThanPlainTensorsIsNotRead` and `FuzzAPickledTensorHasAPlace`.

**Cost.** Such a release reads both formats whole, once for each tag. For 420 MB that took 3 to 5 s just after the push, and 127 s from hosts capped at 400 KB/s. A refusal stops at the first tensor that differs. Pushes and pulls do no more work.
A model whose numbered layers share weights needs `--force` if the safetensors list them once, since its files are those of a model with repeated layers ([since narrowed](shared-layers-passed-for-another-model.md)). So does a pickle of a whole module.
