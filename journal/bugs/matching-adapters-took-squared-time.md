# A push of many adapters took squared time

A model found this, as an independent tester: 47 s of processor time for 1,500 adapters, against 1.3 s for 150.

The matcher weighed every namesake's path for every tensor. Tensors that the same bases hold now share one choice, so each base is weighed about once for a file. The plans are the same as before.
`TestBasesWithTheSameTensorsAreWeighedOnceForAFile` counts that. What remains grows with files times bases, and no longer with the tensors too.
