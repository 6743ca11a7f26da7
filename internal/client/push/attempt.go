package push

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
)

// attempt names the attempt of the job that this part is of. It is nil unless the parts are exactly the ranks that torchrun has started.
//
// Ranks with different names would never make a commit, so it has only what torchrun must give to all of them alike. Each machine counts
// its own restarts, so that number is of use only if there is one machine.
func (p Part) attempt() []byte {
	run := os.Getenv("TORCHELASTIC_RUN_ID")
	if run == "" || os.Getenv("WORLD_SIZE") != strconv.Itoa(p.Of) || os.Getenv("RANK") != strconv.Itoa(p.Number) {
		return nil
	}
	restarts := ""
	if os.Getenv("GROUP_WORLD_SIZE") == "1" {
		restarts = os.Getenv("TORCHELASTIC_RESTART_COUNT")
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", run, os.Getenv("MASTER_PORT"), restarts))
	return sum[:16]
}
