# What the Python package's first tester found

A model that had written none of the package tried it before its first release. Each of these has a test that failed before its fix.

| What went wrong | Cause | Fix |
|---|---|---|
| A step was committed as zeros | A forked child left the Publisher's `with` block, and freed the pages that it shared with its parent | Only the process that made a Publisher frees it |
| Every tensor of a step had the last one's values | A mapping that loads each into one buffer looked like tied weights | Only a `dict` or a list is taken to hold its tensors at once |
| A server that ties two tensors got the last one written | The trainer had untied them | `apply` refuses unless they come out equal |
| A second model stayed wrong for good | One `apply` to it had failed, and later updates were sparse | The next update has every tensor |
| `apply` changed nothing, and counted | A hook made `state_dict` return copies | It is refused |
| A group never committed again after one rank's failure | The ranks took turns at raising the step before's error | A rank says that it has left a step out |
| Ranks waited in a collective for one that had raised | Nothing told them | They meet through the store first |
| A DataLoader's worker kept a copy of the weights | It inherited the first update's mappings | A child drops them |
