# Nothing turned our AES assembly off

**Found by** a tester, which is a model, from the code. `GODEBUG=cpu.aes=off` and the tag `purego` turn off Go's assembly, and left ours on.

**Cause.** It asked a library about the processor that ignores `GODEBUG`, and its files had no build tag.

**Fix.** It asks `golang.org/x/sys/cpu`, which obeys. That package reports VAES only beside AVX-512, so the other library is still asked for those two bits.

## Cost

None by default.

## Tests

`TestGODEBUGTurnsTheAssemblyOff`. The package's tests were also run once with `-tags purego`.
