package push

import (
	"bytes"
	"testing"
)

func TestOnlyWhatAllRanksHaveAlikeNamesAnAttempt(t *testing.T) {
	attemptOf := func(part Part, run, machines, restarts string) []byte {
		for name, value := range map[string]string{"TORCHELASTIC_RUN_ID": run, "GROUP_WORLD_SIZE": machines, "TORCHELASTIC_RESTART_COUNT": restarts, "WORLD_SIZE": "2", "RANK": "1"} {
			t.Setenv(name, value)
		}
		return part.attempt()
	}
	rank := Part{Number: 1, Of: 2}
	first := attemptOf(rank, "a", "1", "0")
	if first == nil || bytes.Equal(first, attemptOf(rank, "b", "1", "0")) || bytes.Equal(first, attemptOf(rank, "a", "1", "1")) {
		t.Error("another run, or a restart, is the same attempt")
	}
	if !bytes.Equal(attemptOf(rank, "a", "2", "0"), attemptOf(rank, "a", "2", "1")) {
		t.Error("two machines that have counted their restarts differently are of different attempts")
	}
	if attemptOf(rank, "", "1", "0") != nil || attemptOf(Part{Number: 1, Of: 4}, "a", "1", "0") != nil || attemptOf(Part{Of: 2}, "a", "1", "0") != nil {
		t.Error("a part that is not one of torchrun's ranks has named an attempt")
	}
}
