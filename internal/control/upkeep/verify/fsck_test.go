package verify_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/control/upkeep/verify"
	"granary/internal/must"
)

func TestNoAnswerIsNotALoss(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	for _, c := range []struct {
		damaged, refused, silent int
		readable, lost           bool
	}{
		{silent: 20, readable: true},
		{silent: 21},
		{refused: 21},
		{damaged: 20, silent: 1},
		{damaged: 21, refused: 4, silent: 5, lost: true},
	} {
		shards := r.Place(upkeeptest.InOrder)
		bad := shards[:c.damaged+c.refused]
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: bad}))
		var g storage.Generation
		r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, shards[0].Gen) })
		found := leaderapi.Result{Bad: bad, Refused: bad[c.damaged:], Silent: shards[len(bad):][:c.silent]}
		if readable, lost := verify.Judge(r.Picture(), &g, found); readable != c.readable || lost != c.lost {
			t.Errorf("%+v: readable is %v and lost is %v", c, readable, lost)
		}
	}
}
