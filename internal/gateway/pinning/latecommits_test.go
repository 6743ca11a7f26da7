package pinning_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/must"
)

const folderSummary = "Upload folder using huggingface_hub"

func header(summary, parent string) string {
	return hubtest.Line("header", map[string]any{"summary": summary, "parentCommit": parent})
}

func deletion(path string) string { return hubtest.Line("deletedFile", map[string]any{"path": path}) }

// held returns a function that delivers the commit later, as a proxy would whose client has gone. Nobody follows a redirect.
func (u uploader) held(agent, body string) (deliver func() int) {
	cookies := u.cookies()
	return func() int {
		req := httptest.NewRequest(http.MethodPost, hubtest.Model+"/commit/main", strings.NewReader(body))
		req.Header = http.Header{"Authorization": {"Bearer ann"}, "User-Agent": {agent}, "Cookie": {cookies}}
		answer := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(must.Get(url.Parse(u.URL))).ServeHTTP(answer, req)
		return answer.Code
	}
}

func TestARepeatUndoesNothingAfterAnEqualCommitOfAnotherProcess(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	lost := u.overtaken("w")
	r.newUploader().upload("A", "w")
	r.CommitLines(writing("fix", "w"))
	if again := u.send(200, "A", "w"); again.Body != lost.Body {
		t.Errorf("the repeat got %s, and the commit %s", again.Body, lost.Body)
	}
	u.has("fix", "w")
}

func TestTheRepeatOfACommitThatChangedNothingUndoesNothing(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	for _, first := range []uploader{u, r.newUploader()} {
		first.upload("A", "w")
		u.overtaken("w")
		u.hear(u.send(200, "A", "w"))
		u.has("B", "w")
	}
}

func TestARepeatUndoesNothingWithoutItsPreupload(t *testing.T) {
	for name, body := range map[string]string{"a small file": hubtest.Header + writing("A", "w"), "a deletion": header(folderSummary, "") + deletion("w")} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.CommitLines(writing("old", "w"))
			r.newUploader().post(200, "/commit/main", body)
			r.CommitLines(writing("B", "w"))
			u := r.newUploader()
			u.hear(u.post(412, "/commit/main", body))
			u.has("B", "w")
			u.post(200, "/commit/main", body) // The client does not repeat a small commit that was refused.
		})
	}
}

func TestARepeatUndoesNothingWhileAnotherThreadUploadsItsPath(t *testing.T) {
	u, paths := newRig(t).newUploader(), numbered("d", 30)
	u.overtaken(paths...)
	u.begin(paths[29])
	u.hear(u.send(412, "A", paths...))
	u.hear(u.send(412, "A", paths[20:]...))
	u.has("B", paths[29])
}

func TestOnlyOneSenderWinsAParent(t *testing.T) {
	r := newRig(t)
	first, second := r.newUploader(), r.newUploader()
	claim := header("claim", r.Head()) + writing("taken", "job")
	first.begin("job")
	second.begin("job")
	lost := first.post(200, "/commit/main", claim)
	second.post(412, "/commit/main", claim)
	r.Want(412, "ann", "POST "+hubtest.Model+"/commit/main", claim)
	if again := first.post(200, "/commit/main", claim); again.Body != lost.Body {
		t.Errorf("the winner's repeat got %s, and its commit %s", again.Body, lost.Body)
	}

	threads := r.newUploader()
	claim = header("claim", r.Head()) + writing("taken", "next")
	threads.begin("next")
	threads.begin("next")
	threads.post(200, "/commit/main", claim)
	threads.post(412, "/commit/main", claim)

	named := header("claim", r.Head()) + writing("taken", "last")
	for _, try := range []struct {
		id     string
		status int
	}{{"1", 200}, {"2", 412}, {"1", 200}} {
		r.Want(try.status, "ann", "POST "+hubtest.Model+"/commit/main?requestId="+try.id, named)
	}
}

func TestAThreadWhoseClaimIsSlowOnTheWayDoesNotWinToo(t *testing.T) {
	r := newRig(t)
	for round := range 8 { // the order of two cookies of one command is left to chance
		u, claim := r.newUploader(), header("claim", r.Head())+writing(fmt.Sprint(round), "job")
		u.begin("job")
		slow := u.held("hf_hub/2.9.0", claim)
		u.begin("job")
		u.post(200, "/commit/main", claim)
		if status := slow(); status != http.StatusPreconditionFailed {
			t.Fatalf("the second claim got %d", status)
		}
	}
}

func TestTheWinnerOfAParentIsToldSoAfterALostRound(t *testing.T) {
	r := newRig(t)
	u, stale := r.newUploader(), r.Head()
	r.CommitLines(writing("1", "counter"))
	u.begin("counter")
	u.hear(u.post(412, "/commit/main", header("count", stale)+writing("1", "counter")))
	claim := header("count", r.Head()) + writing("2", "counter")
	u.begin("counter")
	if lost, again := u.post(200, "/commit/main", claim), u.post(200, "/commit/main", claim); again.Body != lost.Body {
		t.Errorf("the winner's repeat got %s, and its commit %s", again.Body, lost.Body)
	}
}

func TestARepeatUndoesNothingIfOnlyTheAnswersHeadArrived(t *testing.T) {
	u := newRig(t).newUploader()
	u.hear(u.overtaken("w"))
	u.hear(u.send(412, "A", "w"))
	u.has("B", "w")
	u.upload("A", "w")
	u.has("A", "w")
}

func TestARepeatUndoesNothingAfterOtherThreadsHavePushedOutItsCookie(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	u.overtaken("w")
	busy := func(u uploader) {
		for i := range 150 {
			u.begin(numbered(fmt.Sprint(i), 17)...)
		}
	}
	busy(u)
	u.send(412, "A", "w")
	u.has("B", "w")

	// A process that began after the commit cannot have sent it, however many files it asks about.
	later := r.newUploader()
	later.begin(append(numbered("d", 16), "w")...)
	busy(later)
	later.send(200, "A", "w")
	u.has("A", "w")
}

func TestCallsThatNeverRepeatAreNotTakenForRepeats(t *testing.T) {
	r := newRig(t)
	for _, summary := range []string{"Upload w with huggingface_hub", "Upload dataset (part 00000-of-00002)"} {
		u, body := r.newUploader(), header(summary, "")+writing("A", "w")
		u.begin("w")
		u.begin("w")
		u.post(200, "/commit/main", body) // another thread's, whose answer is still on its way
		u.CommitLines(writing("B", "w"))
		u.post(200, "/commit/main", body)
		u.has("A", "w")
	}
}

func TestTheWinnerOfAParentIsToldSoInEveryRound(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	for round := range 3 {
		claim := header("count", r.Head()) + writing(fmt.Sprint(round), "counter")
		u.begin("counter")
		lost := u.post(200, "/commit/main", claim)
		u.hear(u.post(200, "/commit/main", claim))
		if !strings.Contains(lost.Body, r.Head()) {
			t.Errorf("round %d landed twice", round)
		}
	}
}

func TestAResentCommitThatNamesTheNewHeadLands(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	u.begin("w")
	u.post(200, "/commit/main", header("save", "")+writing("mine", "w")) // its answer is lost
	r.CommitLines(writing("theirs", "w"))
	u.post(200, "/commit/main", header("save", r.Head())+writing("mine", "w"))
	u.has("mine", "w")
}

func TestACommitThatNamesTheHeadIsNoRepeat(t *testing.T) {
	r := newRig(t)
	for _, content := range []string{"A", "B", "A"} {
		// The datasets library asks about its files in other processes than the one that commits them.
		line := hubtest.Line("lfsFile", map[string]any{"path": "w.bin", "oid": r.Upload(content).String(), "size": 1})
		u := r.newUploader()
		u.post(200, "/commit/main", header("test", r.Head())+line)
		u.has(content, "w.bin")
	}
}

func TestACommitWhoseClientHasGoneDoesNotLandOverItsSuccessor(t *testing.T) {
	folder := hubtest.Line("deletedFolder", map[string]any{"path": "d/"})
	for name, c := range map[string]struct{ late, next string }{
		"a new version":         {writing("1", "d/e/w"), writing("2", "d/e/w")},
		"the old version again": {writing("1", "d/e/w"), writing("0", "d/e/w")},
		"a deleted folder":      {writing("1", "d/e/w"), folder},
		"a late deletion":       {folder, writing("2", "d/e/new")},
	} {
		for _, agent := range []string{"hf_hub/2.9.0", "hf_hub/0.36.0"} {
			t.Run(name+" "+agent, func(t *testing.T) {
				r := newRig(t)
				r.CommitLines(writing("0", "d/e/w"))
				gone := r.newUploader()
				gone.begin("d/e/w")
				deliver := gone.held(agent, hubtest.Header+c.late)
				r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+c.next, "User-Agent", agent)
				head := r.Head()
				if status := deliver(); status != http.StatusTemporaryRedirect || r.Head() != head {
					t.Errorf("the late commit got %d, and main went from %s to %s", status, head, r.Head())
				}
			})
		}
	}
}

func TestALateCommitUndoesNoMergeAndNoOtherClientsCommit(t *testing.T) {
	propose := func(r *rig) {
		r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header+writing("newer", "w"))
	}
	merge := func(r *rig) { r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/1/merge", "{}") }
	for name, steps := range map[string]struct{ before, after func(*rig) }{
		"a merge":        {propose, merge},
		"another client": {func(*rig) {}, func(r *rig) { r.CommitLines(writing("newer", "w")) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			steps.before(r)
			u := r.newUploader()
			u.begin("w")
			deliver := u.held("hf_hub/2.9.0", hubtest.Header+writing("older", "w"))
			steps.after(r)
			deliver()
			u.has("newer", "w")
			u.send(200, "older", "w") // A client that still waits follows the redirect.
			u.has("older", "w")
		})
	}
}

func TestALateCommitOfAGrownFolderUndoesNothing(t *testing.T) {
	r := newRig(t)
	r.CommitLines(writing("x", numbered("d", 1000)...))
	gone := r.newUploader()
	gone.begin("w")
	deliver := gone.held("hf_hub/2.9.0", hubtest.Header+writing("older", "w")+writing("x", numbered("d", trees.MaxChanges)...))
	r.newUploader().upload("newer", "w")
	if status := deliver(); status != http.StatusTemporaryRedirect {
		t.Errorf("the late commit got %d", status)
	}
	gone.has("newer", "w")
}

func TestAFolderThatIsCalledLikeOneFileIsStillKnownAsARepeat(t *testing.T) {
	u, body := newRig(t).newUploader(), header("Upload model with huggingface_hub", "")+writing("A", "w")
	u.begin("w")
	u.post(200, "/commit/main", body)
	u.CommitLines(writing("B", "w"))
	u.post(200, "/commit/main", body)
	u.has("B", "w")
}

func TestOverlappingUploadsOfOneUserAllLand(t *testing.T) {
	r := newRig(t)
	slow, elsewhere := r.newUploader(), r.newUploader()
	slow.begin("w")
	elsewhere.begin("other")
	r.newUploader().upload("fast", "w")
	slow.send(200, "slow", "w")
	slow.has("slow", "w")
	if status := elsewhere.held("hf_hub/2.9.0", hubtest.Header+writing("A", "other"))(); status != http.StatusOK {
		t.Errorf("a commit to another path got %d", status)
	}
}

// race sends a commit of w and follows its redirects. It calls before ahead of each try.
func (u uploader) race(before func(try int)) (status, tries int) {
	u.begin("w")
	hub, commit := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(u.URL))), must.Get(url.Parse(hubtest.Model+"/commit/main"))
	for status = http.StatusTemporaryRedirect; status == http.StatusTemporaryRedirect && tries <= 20; tries++ {
		before(tries)
		req := httptest.NewRequest(http.MethodPost, commit.String(), strings.NewReader(hubtest.Header+writing("slow", "w")))
		req.Header = http.Header{"Authorization": {"Bearer ann"}, "User-Agent": {"hf_hub/2.9.0"}, "Cookie": {u.cookies()}}
		answer := httptest.NewRecorder()
		hub.ServeHTTP(answer, req)
		status, commit = answer.Code, must.Get(commit.Parse(answer.Header().Get("Location")))
	}
	return status, tries
}

func TestNoTryOfACommitLandsOverANewerUpload(t *testing.T) {
	r := newRig(t)
	slow := r.newUploader()
	status, tries := slow.race(func(try int) { r.newUploader().upload(fmt.Sprint("fast ", try), "w") })
	if status != http.StatusPreconditionFailed {
		t.Errorf("it ended with %d after %d tries", status, tries)
	}
	slow.has(fmt.Sprint("fast ", tries-1), "w")

	status, tries = slow.race(func(try int) {
		if try < 3 {
			r.newUploader().upload(fmt.Sprint("again ", try), "w")
		}
	})
	if status != http.StatusOK || tries != 4 {
		t.Errorf("the rerun ended with %d after %d tries", status, tries)
	}
	slow.has("slow", "w")
}

func TestASlowCommitLandsBesideAWriterOnAnotherBranch(t *testing.T) {
	r := newRig(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/side", "{}")
	slow := r.newUploader()
	if _, tries := slow.race(func(try int) {
		r.Want(200, "ann", "POST "+hubtest.Model+"/commit/side", hubtest.Header+writing(fmt.Sprint(try), "w"))
		r.newUploader().upload(fmt.Sprint(try), "log")
	}); tries != 2 {
		t.Errorf("it was sent %d times", tries)
	}
	slow.has("slow", "w")
}

func TestAnUploadsFirstCommitIsNoLaterPart(t *testing.T) {
	r := newRig(t)
	r.CommitLines(writing("same", "0", "1"))
	u := r.newUploader()
	for i, summary := range []string{"save", "save (part 2)", "save (part 3)", "save (part 4)", "save (part 5)"} {
		path := fmt.Sprint(min(i, 2) + i/4) // the fourth part changes nothing either
		u.begin(path)
		u.hear(u.post(200, "/commit/main", header(summary, "")+writing("same", path)))
	}
	type commit struct{ Title string }
	got := hubtest.Decode[[]commit](r.Want(200, "ann", "GET "+hubtest.Model+"/commits/main", ""))
	if want := []commit{{"save (part 5)"}, {"save"}, {"test"}}; !slices.Equal(got[:3], want) {
		t.Errorf("the history is %v", got)
	}
}

// call is one upload_folder of a process in the random test.
type call struct {
	path, content string
	tries         int
	reached       bool // one of its requests has succeeded at the hub
	troubled      bool // it has missed an answer or dropped its cookies, so it may be refused
	ended         bool
}

// lossyProcess is a process of the random test.
type lossyProcess struct {
	uploader
	call    *call
	unheard bool // an earlier call of this process missed an answer
}

// TestEveryUploadLandsOnceWhateverIsLost has several processes of one account push few contents to few paths, a step at a time.
func TestEveryUploadLandsOnceWhateverIsLost(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := lossyWorld{rig: newRig(t), rng: rand.New(rand.NewPCG(seed, 44))}
			processes := make([]lossyProcess, 4)
			for range 700 {
				switch n := w.rng.IntN(20); {
				case n == 0:
					w.CommitLines(writing("fix", w.pick("v", "w")))
				case n == 1 && len(w.late) > 0:
					w.late[0]()
					w.late = w.late[1:]
				default:
					w.step(&processes[w.rng.IntN(len(processes))])
				}
			}
			if w.repeats < 30 || w.fresh < 30 {
				t.Errorf("only %d repeats and %d untroubled uploads were tried", w.repeats, w.fresh)
			}
		})
	}
}

type lossyWorld struct {
	*rig
	rng            *rand.Rand
	late           []func() // each delivers a request that a proxy has held
	repeats, fresh int
}

func (w *lossyWorld) pick(from ...string) string { return from[w.rng.IntN(len(from))] }

// step begins a call, or makes its next try.
func (w *lossyWorld) step(p *lossyProcess) {
	if p.call == nil || p.call.ended {
		if p.call == nil || w.rng.IntN(2) == 0 {
			*p = lossyProcess{uploader: w.newUploader()}
		}
		p.call = &call{path: w.pick("v", "w"), content: w.pick("A", "B"), troubled: p.unheard}
		p.begin(p.call.path)
		return
	}
	c := p.call
	body := hubtest.Header + writing(c.content, c.path)
	c.tries++
	c.ended = c.tries == 6
	switch fate := w.rng.IntN(10); fate {
	case 0: // The connection is refused.
		p.uploader, c.troubled = w.newUploader(), true
	case 1: // A proxy holds the request, and tells the client that it failed.
		deliver := p.held("hf_hub/2.9.0", body)
		w.late = append(w.late, func() { w.check(c, deliver) })
		c.troubled, p.unheard = true, true
	default:
		w.check(c, func() int {
			a := must.Get(w.Send("ann", "POST "+hubtest.Model+"/commit/main", body, "User-Agent", "hf_hub/2.9.0", "Cookie", p.cookies()))
			if fate < 6 { // The answer is lost.
				c.troubled, p.unheard = true, true
				return a.StatusCode
			}
			p.hear(a)
			c.ended = true
			if !c.troubled {
				w.fresh++
				p.has(c.content, c.path)
			}
			return a.StatusCode
		})
	}
}

// check makes one request of the call, and checks that it changes nothing if an earlier one has succeeded.
func (w *lossyWorld) check(c *call, send func() int) {
	before, troubled := w.Head(), c.troubled
	status := send()
	if status != http.StatusOK && (!troubled || status != http.StatusPreconditionFailed && status != http.StatusTemporaryRedirect) {
		w.T.Fatalf("%+v got %d", c, status)
	}
	if c.reached {
		w.repeats++
		if w.Head() != before {
			w.T.Fatalf("%+v landed again", c)
		}
	}
	c.reached = c.reached || status == http.StatusOK
}
