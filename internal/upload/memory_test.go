package upload

import (
	"context"
	"testing"
	"testing/synctest"

	"granary/internal/catalog"
	"granary/internal/must"
)

func TestOneUserWithManyRepositoriesLeavesMemoryForOthers(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, budget := range []int64{2 * largestBuffer, 256 << 20, DefaultMemory} {
		m := newMemory(budget)
		for _, size := range []int64{largestBuffer, 8 << 20, tinyBuffer} {
			for repo := range catalog.RepoID(5000) {
				if _, err := m.acquire(gone, Flow{1, repo}, size); err != nil {
					break
				}
			}
		}
		if !m.allows(Flow{2, 1}, tinyBuffer) {
			t.Errorf("budget %d: another user's small bundle must wait", budget)
		}
		if !m.allows(Flow{2, 1}, largestBuffer) {
			t.Errorf("budget %d: another user's full bundle must wait", budget)
		}
	}
}

func TestAUsersRepositoriesTakeTurnsAtItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, busy, late := newMemory(256<<20), Flow{1, 1}, Flow{1, 2}
		first := must.Get(m.acquire(t.Context(), busy, largestBuffer))
		must.Get(m.acquire(t.Context(), busy, largestBuffer))
		if m.exhausted(late) {
			t.Error("the second repository gets no token, and so can never ask for its turn")
		}
		served := make(chan Flow, 9)
		for _, flow := range []Flow{busy, busy, busy, busy, late, busy, busy, busy, busy} {
			go func() {
				if _, err := m.acquire(t.Context(), flow, largestBuffer); err == nil {
					served <- flow
				}
			}()
			synctest.Wait()
		}
		m.release(busy, first)
		if got := <-served; got != late {
			t.Errorf("the free buffer went to %v", got)
		}
	})
}

func TestAFreedBufferGoesToTheRepositoryThatHasLeast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, state, step := newMemory(DefaultMemory), Flow{1, 1}, Flow{1, 2}
		must.Get(m.acquire(t.Context(), step, largestBuffer))
		var held [][]byte
		for m.allows(state, largestBuffer) {
			held = append(held, must.Get(m.acquire(t.Context(), state, largestBuffer)))
		}
		served := make(chan Flow, 80)
		for i := range cap(served) {
			flow := state
			if i%10 == 5 {
				flow = step
			}
			go func() {
				if _, err := m.acquire(t.Context(), flow, largestBuffer); err == nil {
					served <- flow
				}
			}()
		}
		for _, buf := range held[:6] {
			synctest.Wait()
			m.release(state, buf)
			if got := <-served; got != step {
				t.Fatalf("the free buffer went to %v", got)
			}
		}
	})
}
