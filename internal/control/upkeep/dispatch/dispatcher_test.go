package dispatch

import (
	"context"
	"testing"
	"testing/synctest"

	"granary/internal/control/leaderapi"
)

func TestReplaceKeepsATaskForAsLongAsRunAllWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := busyDispatcher(t, 40)
		ctx, stop := context.WithCancel(t.Context())
		go d.RunAll(ctx, []*Task{newTask(leaderapi.Compact, 1)}, 0, func(*Task, leaderapi.Result) {})
		synctest.Wait()
		d.Replace(leaderapi.Compact, nil)
		if len(d.queue.waiting[leaderapi.Compact]) != 1 {
			t.Error("the task was dropped, so RunAll would never return")
		}
		stop()
		d.Replace(leaderapi.Compact, nil)
		if len(d.queue.waiting[leaderapi.Compact]) != 0 {
			t.Error("the task stayed although nobody waits for it")
		}
	})
}
