# The manual's callback gave a checkpoint that resumed wrongly

A model found this, as an independent tester. The callback pushed `trainer_state.json` without `optimizer.pt` and `scheduler.pt`. A Trainer went on at the right step, without an error, at a rate of 0.001 where 0.0003 was due.

The callback now pushes the whole checkpoint, or with `resumable=False` none of the state. It also has `--delete=*`, so that neither an earlier run's state nor its adapter stays beside new weights.
`TestTheManualsExamplesOfPushing` resumes from a pulled commit, and requires the weights of the unbroken run, bit for bit.

By default the callback now sends the optimizer too, which hardly gains from patches. It also removes other files from its branch.
