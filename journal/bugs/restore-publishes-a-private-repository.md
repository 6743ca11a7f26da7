# A restore makes a repository public again (open)

**Found by** a tester, which is a model.

**How it shows.** After the last backup, an owner purges a file and makes her repository private. The catalog is restored. Both changes are undone, and
the weights that she pushes next are public.

**Cause.** The only record of those changes was in the catalog that is lost. The restored one cannot tell this repository from any other public one.

**Not fixed.** The restore's output and the manual name visibility and purges, which is no fix. These were weighed, and none was built.

| Option | Trouble |
|---|---|
| Make every public repository private at a restore | It closes the leak. Every server and colleague then loses every public model until its owner publishes it again, and that leaves former names private. |
| Refuse pushes to those repositories until the owner confirms | It stops every training run, and still serves the purged file. |
| Take a backup after each such change | It only narrows the window, at the price of a whole catalog each time. |
| Write each withdrawal to the hosts before it is acknowledged, and replay those at a restore | The only whole answer. It is a new stored format, and makes those changes wait for hosts. |
