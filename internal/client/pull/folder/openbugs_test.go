package folder

import (
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// This test is expected to fail: see journal/bugs/pull-needs-working-locks.md.
func TestPullsShareACacheWhereLocksDoNotWork(t *testing.T) {
	for name, answer := range map[string]error{"no locks": unix.ENOSYS, "locks that hold on one machine": nil} {
		t.Run(name, func(t *testing.T) {
			flock = func(int, int) error { return answer }
			defer func() { flock = unix.Flock }()
			dir := t.TempDir()
			probe := InCache(dir, "model", "a/b")
			err := probe.Lock(t.Context(), nil)
			probe.Close()
			if err == nil {
				_, err = pullWith(t, InCache(dir, "model", "a/b"), named("v1", commitOf("1", single)), single, func() {
					must.Get(pullWith(t, InCache(dir, "model", "a/b"), named("v2", commitOf("2", sharded)), sharded, nil))
				})
			}
			if err == nil {
				t.Fatal("the bug is fixed, so this test must no longer be expected to fail")
			}
			t.Skip("expected to fail: ", err)
		})
	}
}
