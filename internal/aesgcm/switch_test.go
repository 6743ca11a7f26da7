package aesgcm

import (
	"os"
	"os/exec"
	"testing"
)

func TestGODEBUGTurnsTheAssemblyOff(t *testing.T) {
	const off = "cpu.aes=off"
	if os.Getenv("GODEBUG") == off {
		if widest != 0 {
			t.Errorf("%d blocks are still taken at once", widest)
		}
		return
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	again.Env = append(os.Environ(), "GODEBUG="+off)
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
