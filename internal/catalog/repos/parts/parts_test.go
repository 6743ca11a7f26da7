package parts_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	. "granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

type job struct {
	*Rig
	repo  catalog.RepoID
	ranks []*rank
}

func newJob(t *testing.T) *job {
	r := New(t)
	return &job{Rig: r, repo: r.NewRepo("admin/model")}
}

// rank is a sender, with the last thing that it has heard.
type rank struct {
	parts.Send
	heard parts.State
}

func shard(part int) string { return fmt.Sprintf("shard-%04d", part) }

func (j *job) newRank(step string, part, of int, weights string) *rank {
	n := len(j.ranks) + 1
	sender := parts.Sender{Step: parts.Step{User: j.Admin, Repo: j.repo, Rev: "main", Name: step}, Part: part, ID: parts.SenderID{byte(n), byte(n >> 8)}}
	changes := []trees.Change{j.Put(j.repo, shard(part), trees.Large, weights), j.Put(j.repo, "config.json", trees.Inline, "{}")}
	j.ranks = append(j.ranks, &rank{Send: parts.Send{Sender: sender, Parts: of, Contents: parts.Contents{Summary: step, Changes: changes}}})
	return j.ranks[n-1]
}

func (j *job) state(r *rank) parts.State { return Ask(j.Rig, parts.GetState{Sender: r.Sender}) }

// answer does what a gateway does with an answer to a roll call.
func (j *job) answer(c parts.Confirm) parts.State {
	if state := Do(j.Rig, c); !c.IsLast(state) {
		return state
	}
	state, err := Try(j.Rig, parts.Commit{Confirm: c})
	if err != nil {
		return Do(j.Rig, parts.Fail{Confirm: c, Refusal: catalog.Error{Code: catalog.CodeOf(err), Message: err.Error()}})
	}
	return state
}

// run has the ranks send their parts and answer the roll call.
func (j *job) run(ranks ...*rank) {
	for _, r := range ranks {
		Do(j.Rig, r.Send)
	}
	for _, r := range ranks {
		j.answer(parts.Confirm{Sender: r.Sender, Call: j.state(r).Call})
	}
	for _, r := range ranks {
		r.heard = j.state(r)
	}
}

func (j *job) head() revisions.Commit {
	return Ask(j.Rig, revisions.Resolve{Repo: j.repo, Rev: "main"})
}

func (j *job) holds(c revisions.Commit, r *rank) bool {
	return trees.NewForest(j.View(), j.repo).File(c.Root, shard(r.Part)).SHA256 == r.Contents.Changes[0].SHA256
}

func (j *job) wantNoRows() {
	j.T.Helper()
	rows := must.Get(j.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{0x70}, UpperBound: []byte{0x76}}))
	defer rows.Close()
	if rows.First() {
		j.T.Fatalf("the row %x is left", rows.Key())
	}
}

// Ranks of two steps start, die, give up and start again with the same or other bytes. Each request may be lost, repeated, or
// delivered long after its rank has died.
func TestACommitHasOnlyPartsWhoseSendersOutlivedEveryArrival(t *testing.T) {
	commits := 0
	for seed := range uint64(60) {
		j, rng := newJob(t), rand.New(rand.NewPCG(seed, 0))
		of, now := 1+rng.IntN(3), 0
		var live []*rank
		var network []func()
		arrived, left, withdrawn := map[*rank]int{}, map[*rank]int{}, map[*rank]bool{}
		refused := map[string]bool{} // the job moves on from such names
		request := func(r *rank, serve func() parts.State) {
			network = append(network, func() { serve() })
			if rng.IntN(8) > 0 {
				r.heard = serve()
			}
		}
		for now = 1; now < 300; now++ {
			before, i := j.head(), rng.IntN(len(live)+1)
			switch choice := rng.IntN(20); {
			case i == len(live) && (len(live) < 2*of || choice == 0):
				live = append(live, j.newRank(fmt.Sprint("step ", len(refused)+rng.IntN(5)/4), rng.IntN(of), of, fmt.Sprint(now/25+rng.IntN(2))))
			case i == len(live) || choice < 3:
				if len(network) > 0 {
					network[rng.IntN(len(network))]()
				}
			case choice < 5 || live[i].heard.Commit != gitobj.Oid{} || live[i].heard.Refusal != nil:
				r := live[i]
				live, left[r] = slices.Delete(live, i, i+1), now
				if choice == 3 {
					withdrawn[r] = Do(j.Rig, parts.Withdraw{Sender: r.Sender}).Commit == gitobj.Oid{}
				}
			case live[i].heard.Call == parts.Call{}:
				r := live[i]
				request(r, func() parts.State {
					if arrived[r] == 0 {
						arrived[r] = now
					}
					state, err := Try(j.Rig, r.Send)
					if err != nil {
						state.Refusal = &catalog.Error{Message: err.Error()}
					}
					if state.Refusal != nil && strings.Contains(state.Refusal.Message, "has come twice") {
						refused[r.Name] = true
					} else if err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
					return state
				})
			default:
				answer := parts.Confirm{Sender: live[i].Sender}
				if live[i].heard.IsCalling() {
					answer.Call = live[i].heard.Call
				}
				request(live[i], func() parts.State { return j.answer(answer) })
			}

			head := j.head()
			if head.ID == before.ID {
				continue
			} else if refused[head.Summary] {
				t.Fatalf("seed %d: %s was committed after two attempts had met", seed, head.Summary)
			}
			commits++
			members := slices.DeleteFunc(slices.Clone(j.ranks), func(r *rank) bool { return j.state(r).Commit != head.ID })
			lastArrival := arrived[slices.MaxFunc(members, func(a, b *rank) int { return arrived[a] - arrived[b] })]
			for part := range of {
				if !slices.ContainsFunc(members, func(r *rank) bool {
					return r.Part == part && r.Name == head.Summary && (left[r] == 0 || left[r] > lastArrival)
				}) {
					t.Fatalf("seed %d: part %d of a commit had no sender left when the last part came", seed, part)
				}
			}
		}
		claimed := map[gitobj.Oid]bool{}
		for _, r := range j.ranks {
			id := j.state(r).Commit
			c, committed := revisions.CommitByID(j.View(), j.repo, id)
			if committed && (!j.holds(c, r) || withdrawn[r]) || r.heard.Commit != (gitobj.Oid{}) && r.heard.Commit != id {
				t.Fatalf("seed %d: %+v is told of %+v", seed, r, c)
			} else if committed {
				claimed[id] = true
			}
		}
		if len(claimed) != j.head().Depth-1 {
			t.Fatalf("seed %d: the ranks know of %d commits, and there are %d", seed, len(claimed), j.head().Depth-1)
		}
		j.Now = j.Now.Add(2 * parts.MaxWait)
		repostest.ReleaseAll(j.Rig)
		j.wantNoRows()
	}
	if commits < 100 {
		t.Errorf("only %d commits were checked", commits)
	}
}

func TestTheMostPartsMakeOneCommit(t *testing.T) {
	j := newJob(t)
	for part := range parts.MaxParts {
		j.newRank("1", part, parts.MaxParts, shard(part))
	}
	j.run(j.ranks...)
	for _, r := range j.ranks {
		if head := j.head(); r.heard.Commit != head.ID || head.Depth != 2 || !j.holds(head, r) {
			t.Fatalf("part %d heard %+v", r.Part, r.heard)
		}
	}
	Refuses(j.Rig, catalog.Invalid, j.newRank("2", 0, parts.MaxParts+1, "a").Send)
}

func TestOnlyEqualBytesThatAreStillThereAreARepeat(t *testing.T) {
	j := newJob(t)
	push := func(step string, weights ...string) (heard gitobj.Oid) {
		first := len(j.ranks)
		for part, w := range weights {
			j.newRank(step, part, 2, w)
		}
		j.run(j.ranks[first:]...)
		return j.ranks[first].heard.Commit
	}
	first, second := push("100", "a", "b"), push("200", "c", "d")
	if push("100", "a") != first || j.head().ID != second {
		t.Error("a rank that was run again did not get the commit that it had made")
	}
	if push("100", "a", "b") != first || j.head().ID != second {
		t.Error("a whole step that was run again took the branch back")
	}
	if again := push("100", "e", "b"); again == second || again != j.head().ID {
		t.Error("a run that went back made no new commit")
	}
	repostest.Purge(j.Rig, j.repo, 1, j.ranks[2].Contents.Changes[0].SHA256)
	if push("200", "c") == second {
		t.Error("a rank was given a commit that has lost its file")
	}
}

// The first attempt's rank 2 never pushes, and its rank 0 outlives it. The second attempt's rank 0 is slow.
func TestTwoAttemptsThatMeetUnderOneNameCommitNothing(t *testing.T) {
	for _, gaveUp := range []bool{false, true} {
		for survivorAt := range 3 {
			j := newJob(t)
			old := j.newRank("1", 1, 3, "old 1")
			j.run(old)
			if gaveUp {
				Do(j.Rig, parts.Withdraw{Sender: old.Sender})
			}
			mixed := slices.Insert([]*rank{j.newRank("1", 1, 3, "new 1"), j.newRank("1", 2, 3, "new 2")}, survivorAt, j.newRank("1", 0, 3, "old 0"))
			for _, r := range mixed {
				if _, err := Try(j.Rig, r.Send); err != nil {
					r.heard.Refusal = &catalog.Error{Message: err.Error()}
				}
			}
			for _, r := range mixed {
				if r.heard.Refusal == nil {
					r.heard = j.answer(parts.Confirm{Sender: r.Sender, Call: j.state(r).Call})
				}
				if r.heard.Refusal == nil || !strings.Contains(r.heard.Refusal.Message, "part 1 has come twice") || j.head().Depth != 1 {
					t.Errorf("gave up %v, survivor at %d: part %d heard %+v", gaveUp, survivorAt, r.Part, r.heard)
				}
			}
			j.Now = j.Now.Add(parts.MaxWait)
			Refuses(j.Rig, catalog.Invalid, j.newRank("1", 0, 3, "new 0").Send)
			j.Now = j.Now.Add(2 * time.Hour)
			repostest.ReleaseAll(j.Rig)
			j.wantNoRows()
		}
	}
}

func TestAStepThatIsRepeatedAfterAnotherAttemptBeganDoesNotTakeTheBranchBack(t *testing.T) {
	j := newJob(t)
	j.run(j.newRank("1", 0, 2, "a"), j.newRank("1", 1, 2, "b"))
	j.run(j.newRank("2", 0, 2, "c"), j.newRank("2", 1, 2, "d"))
	j.run(j.newRank("1", 0, 2, "e"))
	j.run(j.newRank("1", 1, 2, "b"), j.newRank("1", 0, 2, "a"))
	if head := j.head(); head.Summary != "2" {
		t.Errorf("the branch is at step %s", head.Summary)
	}
}

func TestAnOnlyPartTakesThePlaceOfADeadOne(t *testing.T) {
	j := newJob(t)
	dead, next := j.newRank("1", 0, 1, "dead"), j.newRank("1", 0, 1, "next")
	Do(j.Rig, dead.Send)
	j.run(next, dead)
	if !j.holds(j.head(), next) || dead.heard.Refusal == nil {
		t.Errorf("they heard %+v and %+v", dead.heard, next.heard)
	}
}

func TestPartsThatDisagreeAllFail(t *testing.T) {
	for why, spoil := range map[string]func(*rank){
		"that there are 3":    func(r *rank) { r.Parts = 3 },
		"the same patterns":   func(r *rank) { r.Delete = []string{"*"} },
		"with different byte": func(r *rank) { r.Contents.Changes[1].Content = []byte("[]") },
	} {
		j := newJob(t)
		j.newRank("1", 0, 2, "a")
		spoil(j.newRank("1", 1, 2, "b"))
		j.run(j.ranks...)
		for _, r := range j.ranks {
			if r.heard.Refusal == nil || !strings.Contains(r.heard.Refusal.Message, why) || j.head().Depth != 1 {
				t.Fatalf("part %d heard %+v, want a refusal that says %q", r.Part, r.heard, why)
			}
		}
		name := "1"
		if strings.Contains(j.ranks[0].heard.Refusal.Message, "the parts disagree") {
			Refuses(j.Rig, catalog.Invalid, j.newRank(name, 0, 2, "a").Send)
			name = "2"
		}
		j.run(j.newRank(name, 0, 2, "a"), j.newRank(name, 1, 2, "b"))
		if j.head().Depth != 2 {
			t.Errorf("after a refusal that says %q, the step cannot be pushed again", why)
		}
	}
}

func TestASilentPartIsNamedToAllAndExpires(t *testing.T) {
	j := newJob(t)
	Do(j.Rig, j.newRank("1", 2, 3, "dead").Send)
	j.run(j.newRank("1", 0, 3, "a"), j.newRank("1", 1, 3, "b"))
	j.Now = j.Now.Add(parts.MaxWait)
	repostest.ReleaseAll(j.Rig)
	for _, r := range j.ranks[1:] {
		if last := Do(j.Rig, parts.Withdraw{Sender: r.Sender}); !slices.Equal(last.Unconfirmed, []int{2}) {
			t.Errorf("part %d gave up with %+v", r.Part, last)
		}
	}
	j.Now = j.Now.Add(2 * time.Hour)
	repostest.ReleaseAll(j.Rig)
	j.wantNoRows()
}

func TestOneUserCanLeaveOnlySoMuchUncommitted(t *testing.T) {
	j := newJob(t)
	large := func(step, of int) *rank {
		r := j.newRank(fmt.Sprint(step), 0, of, fmt.Sprint(step))
		r.Contents.Indexes = map[string][]string{"index": {strings.Repeat("x", parts.MaxStepBytes*15/16)}}
		return r
	}
	const fit = parts.MaxUserBytes / parts.MaxStepBytes
	j.run(large(-1, 1)) // This is committed, so it does not count.
	for step := range fit {
		Do(j.Rig, large(step, 2).Send)
	}
	oneMore := large(fit, 2)
	Refuses(j.Rig, catalog.Invalid, oneMore.Send)
	Do(j.Rig, parts.Withdraw{Sender: j.ranks[1].Sender})
	Do(j.Rig, oneMore.Send)
	j.Now = j.Now.Add(2 * parts.MaxWait)
	repostest.ReleaseAll(j.Rig)
	j.wantNoRows()
}

func TestEverySenderOutsideACommitCountsUntilItExpires(t *testing.T) {
	j := newJob(t)
	charged := 0
	for what, again := range map[string]func(r *rank){
		"a repeat":     func(r *rank) { Do(j.Rig, r.Send) },
		"a withdrawal": func(r *rank) { Do(j.Rig, parts.Withdraw{Sender: r.Sender}) },
	} {
		j.run(j.newRank("done", 0, 1, "a"))
		again(j.newRank("done", 0, 1, "a"))
		now := parts.Charged(j.View(), j.Admin)
		j.run(j.newRank("done", 0, 1, what))
		if after := parts.Charged(j.View(), j.Admin); now <= charged || after != now {
			t.Errorf("%s took the charge from %d to %d, and a commit to %d", what, charged, now, after)
		}
		charged = now
	}
	j.Now = j.Now.Add(parts.MaxWait)
	j.run(j.newRank("done", 0, 1, "b"))
	j.Now = j.Now.Add(2 * time.Hour)
	repostest.ReleaseAll(j.Rig)
	if left := parts.Charged(j.View(), j.Admin); left != 0 {
		t.Errorf("senders that have expired still count for %d bytes", left)
	}
}
