package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	pushing "granary/internal/client/push"
	"granary/internal/parallel"
	"granary/test/cluster"
)

// rankFiles is what one of so many ranks saves at a step.
func rankFiles(step, rank, of int) contents {
	return contents{
		fmt.Sprintf("model-%05d-of-%05d.safetensors", rank+1, of): append(noise(byte(step), 100<<10), fmt.Sprint(rank)...),
		fmt.Sprintf("rank-%d.json", rank):                         fmt.Appendf(nil, "%4000d", step),
		"config.json":                                             []byte("{}"),
	}
}

func stepFiles(step, of int) contents {
	all := contents{}
	for rank := range of {
		all = all.with(rankFiles(step, rank, of))
	}
	return all
}

func (p pusher) partArgs(name string, files contents, rank, of int, flags ...string) []string {
	return append([]string{repo, files.inFolder(p.t), "--step", name, "--part", fmt.Sprint(rank, "/", of), "--delete", "*"}, flags...)
}

// together runs a push for each list of arguments, all at once.
func (p pusher) together(ranks ...[]string) []error {
	errs := make([]error, len(ranks))
	var running sync.WaitGroup
	for i, args := range ranks {
		running.Go(func() { _, errs[i] = p.try(args...) })
	}
	running.Wait()
	return errs
}

// killAt runs a push until it makes a request whose path has the text. It kills the push then, and returns a function that
// delivers that request. If the push ends first, it returns the commit that was printed.
func (p pusher) killAt(route string, args []string) (deliver func(), printed string) {
	started, held := make(chan *exec.Cmd, 1), make(chan func(), 1)
	var once sync.Once
	cmd := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if !strings.Contains(r.URL.Path, route) {
			hub.ServeHTTP(w, r)
			return
		}
		once.Do(func() {
			body, _ := io.ReadAll(r.Body)
			late := r.Clone(p.t.Context())
			late.Body = io.NopCloser(bytes.NewReader(body))
			held <- func() { hub.ServeHTTP(httptest.NewRecorder(), late) }
			(<-started).Process.Kill()
		})
	}).command(args...)
	var stdout bytes.Buffer
	cmd.Stdout = &stdout
	must(p.t, cmd.Start())
	started <- cmd
	cmd.Wait()
	select {
	case deliver = <-held:
		return deliver, ""
	default:
		var r pushing.Result
		must(p.t, json.Unmarshal(stdout.Bytes(), &r))
		return nil, r.Commit
	}
}

func TestRanksThatAreKilledRepeatedAndDelayedMakeOneCommitForEachStep(t *testing.T) {
	const steps, of = 6, 4
	c := start(t)
	rng, routes := rand.New(rand.NewPCG(1, 1)), []string{"/create", "/preupload/", "/xorbs/", "/shards", "/part/", "/part/", "/part-wait/", "/part-wait/", "nowhere"}
	p := newPusher(t, c)
	p.push(anyAmount, repo, contents{"model.safetensors": noise(0, 1000)}.inFolder(t))
	for step := 1; step <= steps; step++ {
		var commits [of]string
		var running sync.WaitGroup
		for rank := range of {
			p, route, early := newPusher(t, c), routes[rng.IntN(len(routes))], rng.IntN(2) == 0
			p.Endpoint = c.Gateways()[rank%2]
			args := p.partArgs(fmt.Sprint(step), rankFiles(step, rank, of), rank, of)
			running.Go(func() {
				deliver, printed := p.killAt(route, args)
				if printed != "" {
					commits[rank] = printed
					return
				} else if early {
					go deliver()
				} else {
					defer deliver()
				}
				commits[rank] = p.push(anyAmount, args...).Commit
			})
		}
		running.Wait()
		if id := commits[0]; commits != [of]string{id, id, id, id} {
			t.Fatalf("the ranks of step %d printed %q", step, commits)
		}
		p.serves(repo, stepFiles(step, of), "--revision", commits[0])
	}
	p.hasMade(repo, 1+steps)
}

func TestAStepThatLacksARankOrHasRanksAtOddsIsNotCommitted(t *testing.T) {
	p := newPusher(t, start(t))
	rank := func(name string, step, rank int, flags ...string) []string {
		return p.partArgs(name, rankFiles(step, rank, 3), rank, 3, flags...)
	}
	allFail := func(why string, ranks ...[]string) {
		t.Helper()
		errs := p.together(ranks...)
		for _, err := range errs {
			refused(t, err, why)
		}
	}
	allFail("no files to push", p.partArgs("a", contents{}, 1, 3, "--timeout=1s"), []string{repo, t.TempDir(), "--delete=*"},
		[]string{repo, contents{".gitignore": []byte("*")}.inFolder(t), "--delete=*"})
	allFail("parts 1, 2 have not come", rank("a", 1, 0, "--timeout=1s"))
	allFail("disagree", rank("b", 1, 0), p.partArgs("b", rankFiles(1, 1, 2), 1, 2))
	allFail("disagree", rank("c", 1, 0), rank("c", 1, 1, "--delete=*.bin"))
	allFail("config.json, with different bytes", rank("d", 1, 0), rank("d", 1, 1), p.partArgs("d", contents{"config.json": []byte("[]")}, 2, 3))

	// A rank dies with its part in the hub, and its job starts again under the same name.
	p.killAt("/part-wait/", p.partArgs("e", rankFiles(3, 1, 2), 1, 2))
	allFail("come but not answered", p.partArgs("e", rankFiles(4, 0, 2), 0, 2, "--timeout=2s"))
	p.hasMade(repo, 0)
	allFail("its own --step", p.partArgs("e", rankFiles(4, 0, 2), 0, 2), p.partArgs("e", rankFiles(4, 1, 2), 1, 2))

	// The same, but the dead attempt's rank 0 still runs, and would complete the new one.
	p.killAt("/part-wait/", rank("f", 5, 1))
	allFail("part 1 has come twice", rank("f", 5, 0), rank("f", 6, 1), rank("f", 6, 2))
	p.hasMade(repo, 0)

	// A rank that has given up can be run again with the same bytes.
	must(t, errors.Join(p.together(rank("a", 1, 0), rank("a", 1, 1), rank("a", 1, 2))...))
	p.serves(repo, stepFiles(1, 3))
}

func TestAStepUnderAUsedNameKeepsItsFrozenRank(t *testing.T) {
	p := newPusher(t, start(t))
	frozen := p.partArgs("latest", rankFiles(1, 1, 2), 1, 2, "--timeout=1m")
	must(t, errors.Join(p.together(p.partArgs("latest", rankFiles(1, 0, 2), 0, 2), frozen)...))

	// The frozen rank's part comes while the other's upload is under way.
	announced, answered := make(chan struct{}), make(chan struct{})
	inTurn := func(wait chan struct{}, route string, then chan struct{}) pusher {
		done := sync.OnceFunc(func() { close(then) })
		return p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if sendsCommit(r) {
				<-wait
			}
			hub.ServeHTTP(w, r)
			if strings.Contains(r.URL.Path, route) {
				done()
			}
		})
	}
	first, second := inTurn(announced, "/part/", answered), inTurn(answered, "/part-reuse/", announced)
	var commits [2]string
	var running sync.WaitGroup
	running.Go(func() { commits[0] = first.push(anyAmount, frozen...).Commit })
	commits[1] = second.push(anyAmount, p.partArgs("latest", rankFiles(2, 0, 2), 0, 2, "--timeout=1m")...).Commit
	running.Wait()
	if commits[0] != commits[1] {
		t.Errorf("the ranks printed %q", commits)
	}
	p.hasMade(repo, 2)
}

func TestRanksThatAreRunAgainAfterSucceedingLeaveALaterCommitAlone(t *testing.T) {
	p := newPusher(t, start(t))
	ranks := [][]string{p.partArgs("1", rankFiles(1, 0, 2), 0, 2, "--timeout=1m"), p.partArgs("1", rankFiles(1, 1, 2), 1, 2, "--timeout=1m")}
	must(t, errors.Join(p.together(ranks...)...))
	p.push(anyAmount, repo, stepFiles(2, 2).inFolder(t))

	must(t, errors.Join(p.together(ranks...)...))
	p.serves(repo, stepFiles(1, 2), "--revision", p.push(anyAmount, ranks[1]...).Commit)
	p.serves(repo, stepFiles(2, 2))
	p.hasMade(repo, 2)
}

// A launcher sees only that the rank did not exit with 0. The listing is asked for after the commit's id has been printed.
func TestARankThatIsKilledAfterItsCommitMakesNoSecondOne(t *testing.T) {
	c := start(t)
	for of := 1; of <= 2; of++ {
		p, name := newPusher(t, c), fmt.Sprint(of)
		var others sync.WaitGroup
		for rank := 1; rank < of; rank++ {
			others.Go(func() { p.push(anyAmount, p.partArgs(name, rankFiles(of, rank, of), rank, of)...) })
		}
		// A rank asks for no listing if another has sent most of its chunks first.
		own := contents{"own.safetensors": noise(byte(100+of), 100<<10)}
		args := p.partArgs(name, rankFiles(of, 0, of).with(own), 0, of)
		if _, printed := p.killAt("/tree/", args); printed != "" {
			t.Fatal("the rank was not killed")
		}
		others.Wait()
		p.push(anyAmount, repo, stepFiles(9, of).inFolder(t))
		p.serves(repo, stepFiles(of, of).with(own), "--revision", p.push(anyAmount, append(args, "--timeout=1s")...).Commit)
		p.hasMade(repo, 2*of)
	}
}

func TestTheRequestOfAKilledPushDoesNotUndoALaterOne(t *testing.T) {
	p := newPusher(t, start(t))
	deliver, _ := p.killAt("/part/", []string{repo, stepFiles(1, 1).inFolder(t)})
	p.push(anyAmount, repo, stepFiles(2, 1).inFolder(t))
	deliver()
	p.serves(repo, stepFiles(2, 1))
}

// Together these have more tiny files than one commit can keep in the catalog. They share one process, so that
// GRANARY_RANKS=1024 can try the limit.
func TestManyRanksWithManyTinyFilesMakeOneCommit(t *testing.T) {
	p, want := newPusher(t, start(t)), contents{}
	of, _ := strconv.Atoi(cmp.Or(os.Getenv("GRANARY_RANKS"), "16"))
	var ranks []*pushing.Pusher
	for rank := range of {
		files := rankFiles(1, rank, of)
		for i := rank; i < 1200; i += of {
			files[fmt.Sprint("notes/", i, ".txt")] = fmt.Appendf(nil, "%4000d", i)
		}
		ranks = append(ranks, &pushing.Pusher{Hub: p.hub(repo), Folder: files.inFolder(t), Branch: "main", Message: "Step 1", StateDir: p.Home,
			Say: func(text string) { t.Error(text) }, Part: pushing.Part{Number: rank, Of: of, Step: "1", Timeout: cluster.Patience}})
		maps.Copy(want, files)
	}
	commits := make([]string, of)
	must(t, parallel.For(t.Context(), of, of, func(ctx context.Context, rank int) error {
		r, err := ranks[rank].Push(ctx)
		commits[rank] = r.Commit
		return err
	}))
	if len(slices.Compact(commits)) != 1 {
		t.Errorf("the ranks printed %q", commits)
	}
	p.hasMade(repo, 1)
	puller(p).pull(want, anyAmount, repo)
}

func TestAPartWhoseFilesCleanupHasTakenIsSentAgain(t *testing.T) {
	c := start(t, "--gc-grace=5s")
	p, first := newPusher(t, c), make(chan error)
	go func() {
		_, err := p.try(p.partArgs("1", rankFiles(1, 0, 2), 0, 2)...)
		first <- err
	}()
	await(t, c, func(s cluster.Status) bool { return s.UniqueBytes > 0 })
	await(t, c, func(s cluster.Status) bool { granary(t, c, "gc"); return s.UniqueBytes == 0 })
	p.push(anyAmount, p.partArgs("1", rankFiles(1, 1, 2), 1, 2)...)
	must(t, <-first)
	p.serves(repo, stepFiles(1, 2))
}

func TestRetentionKeepsExactlyTheLastWholePushes(t *testing.T) {
	c := start(t)
	p, index := newPusher(t, c), []byte(`{"weight_map": {"a": "a.safetensors", "b": "b.safetensors"}}`)
	var commits []string
	var versions []contents
	for step := range byte(4) {
		files := contents{"model.safetensors.index.json": index, "tokenizer.model": noise(9, 9000), "a.safetensors": noise(10+step, 9000), "b.safetensors": noise(20+step, 9000)}
		commits, versions = append(commits, p.push(anyAmount, repo, files.inFolder(t)).Commit), append(versions, files)
	}
	for step := range byte(3) {
		p.push(anyAmount, repo, contents{"model.safetensors.index.json": index, "a.safetensors": noise(30+step, 9000)}.inFolder(t))
		p.push(anyAmount, repo, contents{"adapter_model.safetensors": noise(40+step, 9000)}.inFolder(t))
	}
	granary(t, c, "retain", repo, "--last", "2")
	granary(t, c, "gc")
	for i := range 2 {
		_, err := p.Pull(repo, "--revision", commits[i])
		refused(t, err, "the retention rule")
		puller(p).pull(versions[2+i], anyAmount, repo, "--revision", commits[2+i])
	}
}

func TestAPushOfResultsCastsNoDoubtOnWholeCheckpoints(t *testing.T) {
	c := start(t)
	p := newPusher(t, c)
	for step, name := range []string{"model.safetensors", "model.safetensors", "model.safetensors", "scores.npy"} {
		p.push(anyAmount, repo, contents{name: noise(byte(step), 9000)}.inFolder(t))
	}
	if said := granary(t, c, "retain", repo, "--last", "2"); strings.Contains(said, "beyond --last") {
		t.Errorf("exactly two checkpoints stay, but retain says:\n%s", said)
	}
}

func TestAPushThatFailsMakesNoBranch(t *testing.T) {
	c := start(t)
	p := newPusher(t, c)
	p.push(anyAmount, repo, stepFiles(1, 1).inFolder(t))
	_, err := p.try(p.partArgs("a", rankFiles(2, 0, 2), 0, 2, "--revision=step-2", "--timeout=100ms")...)
	refused(t, err, "nothing was committed")
	_, err = p.hub(repo).Files(t.Context(), "step-2")
	refused(t, err, "RevisionNotFound")
	must(t, errors.Join(p.together(p.partArgs("b", rankFiles(2, 0, 2), 0, 2, "--revision=step-2"), p.partArgs("b", rankFiles(2, 1, 2), 1, 2, "--revision=step-2"))...))
	p.serves(repo, stepFiles(2, 2), "--revision=step-2")
	p.hasMade(repo, 1)
	if trail := granary(t, c, "audit", "--repo", repo); strings.Count(trail, "branch.create") != 1 {
		t.Errorf("the trail is:\n%s", trail)
	}
}
