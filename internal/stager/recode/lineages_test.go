package recode

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/upload"
)

func TestAStepsBundlesShareTheirQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls, described atomic.Int64
		ls := newLineages(func(_ context.Context, hashes []xet.Hash) (all []storage.Described, _ error) {
			calls.Add(1)
			described.Add(int64(len(hashes)))
			for _, hash := range hashes {
				all = append(all, storage.Described{Hash: hash})
			}
			return all, nil
		})
		bundle := func(run, i int) xet.Hash { return xet.Hash{1, byte(run), byte(i)} }
		ask := func(hashes ...xet.Hash) {
			t.Helper()
			q := ls.announce(hashes)
			q.shareWithCohort()
			lineage, err := q.answer(t.Context())
			for _, hash := range hashes {
				if err != nil || lineage[hash].Hash != hash {
					t.Fatalf("the answer lacks %v: %v", hash, err)
				}
			}
		}
		costs := func(what string, wantCalls, wantDescribed int64) {
			t.Helper()
			if calls, described := calls.Swap(0), described.Swap(0); calls != wantCalls || described != wantDescribed {
				t.Errorf("%s: %d calls about %d bundles, want %d about %d", what, calls, described, wantCalls, wantDescribed)
			}
		}
		const bundles = 3 * mostQuestions
		for i := range bundles {
			ls.expect(upload.Flow{Repo: 1}, bundle(1, i), nil)
			ls.expect(upload.Flow{Repo: 2}, bundle(2, i), nil)
		}
		time.Sleep(5 * time.Minute)

		for i := range bundles {
			ask(bundle(1, i))
			time.Sleep(50 * time.Millisecond)
		}
		costs("a step whose bundles come one by one", 3, bundles)
		ask(bundle(1, bundles-1))
		costs("a second try", 1, 1)

		ask(bundle(2, 0), bundle(3, 0))
		costs("a bundle that leans on an unknown one too", 1, 2)
		ask(bundle(2, 1))
		costs("the other run", 1, mostQuestions)
		time.Sleep(cohortAnswerFor + time.Millisecond)
		ask(bundle(2, 2))
		costs("a straggler", 1, 1)
	})
}
