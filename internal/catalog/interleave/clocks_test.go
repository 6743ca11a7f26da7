package interleave

import (
	"testing"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/storage"
)

func TestPassesWhileTheTimeIsBehindShortenNoUndo(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		w, undo := afterMistake(t, mistake)
		w.now = w.now.Add(-100 * grace)
		w.erase(w.pass(w.check))
		w.now = w.now.Add(100*grace + grace/2)
		w.erase(w.pass(w.check))
		w.erase(w.pass(w.check))
		w.expect(w.undo(undo) == nil, "the undo ended after half a grace")
	})
}

func TestAGuessedTimeEndsNothing(t *testing.T) {
	w, undo := afterMistake(t, mistakes["delete"])
	token := accounts.CreateToken{By: w.user, User: "admin", Hash: accounts.HashToken("short"), Lifetime: time.Hour}
	must(w, token)
	w.backUp()
	w.guessing, w.now = true, w.now.Add(year)
	w.backUp()
	w.cleanUp()
	must(w, accounts.CreateToken{By: w.user, User: "admin", Hash: accounts.HashToken("another")})
	_, err := accounts.Identify{Hash: token.Hash}.Run(w.view)
	w.expect(err == nil, "the token is gone: %v", err)
	w.expect(len(storage.ReadBackups(w.view).Kept) == 2, "a backup is gone")
	w.expect(w.undo(undo) == nil, "the undo has ended")
}

func TestAMistakeAtAGuessedTimeGetsOneGraceFromWhenTheTimeIsKnown(t *testing.T) {
	for _, waited := range []time.Duration{grace - time.Second, grace} {
		w, undo := afterMistake(t, func(w *world) {
			w.guessing, w.now = true, w.now.Add(-year)
			mistakes["delete"](w)
			w.guessing, w.now = false, w.now.Add(year)
		})
		w.pass(w.check)
		w.now = w.now.Add(waited)
		w.erase(w.pass(w.check))
		err := w.undo(undo)
		w.expect((err == nil) == (waited < grace), "after %v the undo says %v", waited, err)
	}
}

func TestWhatIsRetiredOrBackedUpInTheFutureGoesAfterOneGrace(t *testing.T) {
	w, _ := afterMistake(t, mistakes["delete"])
	w.now = w.now.Add(year)
	w.backUp()
	future := w.newestBackup().ID
	w.pass(w.check)
	w.now = w.now.Add(-year)
	w.backUp()
	w.expect(!storage.ReadBackups(w.view).Condemned(future), "the backup went at once")
	w.now = w.now.Add(keepFor)
	w.backUp()
	w.expect(storage.ReadBackups(w.view).Condemned(future), "the backup is still kept")
	w.cleanUp()
	w.holds(0)
}
