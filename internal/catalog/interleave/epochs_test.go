package interleave

import (
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const day = 24 * time.Hour

func (w *world) epoch(user catalog.UserID) uint64 {
	epoch, _ := storage.GetUserEpoch{User: user}.Run(w.view)
	return epoch
}

// passAfter runs a pass once so much time has gone by.
func (w *world) passAfter(d time.Duration) {
	w.now = w.now.Add(d)
	w.erase(w.pass(w.check))
}

// uploadAs has another user send a bundle.
func (w *world) uploadAs(user catalog.UserID, letter rune) {
	usual := w.user
	w.user = user
	w.upload(letter)
	w.user = usual
}

func TestOnlyTheSendersOfABundleForgetItAndOnlyOnce(t *testing.T) {
	w := script(t)
	ann, bob, eve := w.user+1, w.user+2, w.user+3
	first := w.epoch(ann)
	w.uploadAs(ann, 'a')
	w.uploadAs(bob, 'a')
	w.uploadAs(ann, 'b')
	w.uploadAs(eve, 'c')
	w.save(0, "c")
	w.passAfter(0)
	w.passAfter(grace/2 - time.Second)
	w.expect(w.epoch(ann) == first, "an interrupted upload was made to start again")
	w.passAfter(time.Second)
	w.expect(w.generation('a').Ref.Gen != 0 && w.epoch(ann) == first+1 && w.epoch(bob) == first+1, "the senders were not told in time, once each")
	w.passAfter(grace)
	w.expect(w.generation('a').Ref.Gen == 0 && w.epoch(ann) == first+1, "a user who had forgotten the bundle was told again")
	w.expect(w.epoch(eve) == first, "a user whose bundle stays was told")
}

func TestNobodyIsToldOfABundleThatClientsHaveForgotten(t *testing.T) {
	for age, told := range map[time.Duration]bool{40 * day: true, 50 * day: false} {
		w := script(t)
		first := w.epoch(w.user)
		w.upload('a')
		w.passAfter(age)
		w.collect()
		w.expect(w.generation('a').Ref.Gen == 0 && (w.epoch(w.user) != first) == told, "after %v, the epoch went from %d to %d", age, first, w.epoch(w.user))
	}
}

func TestTheSenderOfAReplacedGenerationIsStillTold(t *testing.T) {
	w := script(t)
	first, old := w.epoch(w.user), w.upload('a')
	w.restart(1, map[location]bool{})
	w.probe(1)
	w.uploadAs(w.user+1, 'a')
	w.expect(w.generation('a').Ref.Gen != old.Gen, "the weak generation was not replaced")
	w.collect()
	w.collect()
	w.expect(w.epoch(w.user) != first, "the first sender was not told")
}

func TestAUserReturnsToAnEpochOnlyOnceItsFolderIsEmpty(t *testing.T) {
	for every, most := range map[time.Duration]int{4 * day: 9, 3 * time.Hour: 200} {
		w, left := script(t), map[uint64]time.Time{}
		for range 200 {
			seen := w.epoch(w.user)
			must(w, storage.NewUserEpoch{User: w.user, Seen: seen})
			now := w.epoch(w.user)
			left[seen] = w.now
			w.expect(w.now.Sub(left[now]) > 28*day, "epoch %d came back after %v", now, w.now.Sub(left[now]))
			must(w, storage.NewUserEpoch{User: w.user, Seen: seen})
			w.expect(w.epoch(w.user) == now, "a second refusal in epoch %d changed it again", seen)
			w.now = w.now.Add(every)
		}
		w.expect(len(left) <= most, "a change every %v left %d folders", every, len(left))
	}
}

func TestAnEpochEndsOnceItIsBothLargeAndOld(t *testing.T) {
	w := script(t)
	first := w.epoch(w.user)
	send := func(chunks int) {
		for ; chunks > 0; chunks -= xet.MaxBundleChunks {
			ref := w.openUpload('a', 100)
			ref.TableLen = uint32(bundle.TableLen(xet.MaxBundleChunks))
			_, err := w.recordUpload(ref, w.stage(ref.Gen, ref.Gen, 1, 2, 3))
			w.refused(err, "")
		}
	}
	send(8 << 20)
	w.expect(w.epoch(w.user) == first, "a young epoch ended")
	w.now = w.now.Add(day)
	send(1)
	w.expect(w.epoch(w.user) == first+1, "a full epoch went on")
	send(1)
	w.now = w.now.Add(10 * day)
	send(1)
	w.expect(w.epoch(w.user) == first+1, "a small epoch ended")
}

func TestEverybodyForgetsTheBundlesOfEarlierVersions(t *testing.T) {
	w := scriptAt(t, catalog.V3)
	w.upload('a')
	before := w.epoch(w.user)
	must(w, catalog.RaiseVersion{To: catalog.V4})
	w.expect(w.epoch(w.user) != before, "a client may remember a bundle whose sender is unknown")
}

func TestSendersForgetRetiredChunksBeforeTheyAreDropped(t *testing.T) {
	w := retired(t)
	w.expect(w.view.Meta().DedupEpoch == 0 && len(w.plan().Forget) == 0, "clients were told as soon as the chunks were retired")
	w.collect()
	plan := w.plan()
	epoch, told := plan.Forget[w.user]
	w.expect(len(plan.Due) == 1 && told && len(plan.Forget) == 1, "the plan is %+v", plan)
	must(w, storage.NewUserEpoch{User: w.user, Seen: epoch})
	w.expect(w.epoch(w.user) != epoch && len(w.plan().Forget) == 0, "the sender has not forgotten the bundle")
}

func TestRetiringChunksMadeAllClientsForgetThemAtVersion3(t *testing.T) {
	w := retiredAt(t, catalog.V3)
	epoch := w.view.Meta().DedupEpoch
	w.expect(epoch > 0, "the epoch has not risen")
	w.pass(w.check)
	w.retire(w.plan())
	w.expect(w.view.Meta().DedupEpoch == epoch, "a pass that retired nothing new raised the epoch")
}
