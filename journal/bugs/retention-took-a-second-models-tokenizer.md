# Retention kept a second model's weights, and took its tokenizer

**Found by** a reviewer, which is a model.

**How it showed.** One push brought two models. The larger was then pushed N more times, and the smaller once, with a new tokenizer.
The smaller one's first weights stayed as one of its last N versions, but their tokenizer was purged.

**Cause.** A push's other files stayed only for the sake of its largest series.

**Fix.** They also stay with any older version that a series keeps. The newest version does not hold them, or a frozen model would keep the first push's files for good.

**Test.** Two rows of `TestEachSeriesOfWeightsKeepsExactlyItsLastWholePushes`.
