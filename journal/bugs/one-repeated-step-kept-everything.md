# One repeated step made retention keep everything

A model found this, as an independent tester of this round's rule for retention. A job saved `100/`, `200/`, `300/`, resumed from before and saved `200/` again. From then on `--last 2` took nothing, where the sixth release kept two.

A bare number that had once failed to rise was never a step again, since it might be a seed or a fold. Now only the range that was gone over is in doubt. The numbers outside it are steps once they have risen above it as often as a new number must.

`TestWhichPushesStay` has the resumed job, which kept all of its later steps before, and numbers that come round again, which keep what they did.

The fix is partial. The steps in the range stay for good, and so does one neighbour on each side. The tester's script has only seven steps, so it still fails and stays. With ten steps it keeps seven.
I first expected the step after the range to go. It stays because nothing in it replaces a file of the upload before. A job that resumes often keeps whatever passes had left between its first and last setback.
