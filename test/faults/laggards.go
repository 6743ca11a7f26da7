package faults

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"granary/internal/client/pull"
	"granary/internal/client/stockmimic"
)

// In each round of steps, the laggard joins with nothing, takes a step, sleeps through two, and takes the rest.
const (
	stepsInRound            = 6
	sleepsAfter, wakesAfter = 1, 3
)

// stepTakers are two followers of the ranks' branch, which are each other's peers. So they take the trainer's own patches, from the feed.
// One is prompt, but is killed and frozen at random. The other falls behind and joins cold.
//
// A wrong patch only costs a follower bytes, since it checks each file's SHA-256. So before the storms their bytes are judged too: see worked.
type stepTakers struct {
	fleet           *fleet
	prompt, laggard *follower
	stop            map[*follower]func()
	steps           []Event           // of this repository
	has             map[*follower]int // how many of them each had when it last announced one
}

func (f *fleet) newStepTakers() *stepTakers {
	t := &stepTakers{fleet: f, stop: map[*follower]func(){}, has: map[*follower]int{}}
	t.prompt, t.laggard = &follower{server: f.newServer(servers + 3)}, &follower{server: f.newServer(servers + 4)}
	for _, s := range []*follower{t.prompt, t.laggard} {
		s.flags = []string{"--json", "--listen=127.0.0.1:0", "--name", s.name, "--follow"}
	}
	t.prompt.localDir = filepath.Join(t.prompt.client.Home, "model")
	t.prompt.flags = append(t.prompt.flags, "--local-dir", t.prompt.localDir)
	return t
}

// pushed is called once a step is committed.
func (t *stepTakers) pushed(ctx context.Context, step Event) {
	switch len(t.steps) % stepsInRound {
	case 0:
		t.startCold(ctx, t.laggard, step.Repo)
	case wakesAfter:
		t.laggard.signal(syscall.SIGCONT)
	}
	if len(t.steps) == 0 {
		t.startCold(ctx, t.prompt, step.Repo)
	} else if p := t.prompt.process.Load(); p != nil {
		t.prompt.harm(ctx, p, 200*time.Millisecond)
	}
	t.steps = append(t.steps, step)
}

// beforeNext is called before the next step is pushed. It waits for nobody.
func (t *stepTakers) beforeNext() {
	t.judge(t.prompt)
	t.judge(t.laggard)
	if (len(t.steps)-1)%stepsInRound == sleepsAfter {
		t.laggard.signal(syscall.SIGSTOP)
	}
}

func (t *stepTakers) startCold(ctx context.Context, f *follower, repo string) {
	t.end(f)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // Its files must not go while they are judged.
	var running sync.WaitGroup
	running.Go(func() { f.keepRunning(ctx, repo) })
	t.stop[f] = func() {
		cancel()
		running.Wait()
	}
}

// end also deletes the follower's files.
func (t *stepTakers) end(f *follower) {
	if stop := t.stop[f]; stop != nil {
		stop()
	}
	t.stop[f], t.has[f], f.announced = nil, 0, nil
}

func (t *stepTakers) leaveRepo() {
	t.end(t.prompt)
	t.end(t.laggard)
	t.steps = nil
}

func (f *follower) signal(s syscall.Signal) {
	if p := f.process.Load(); p != nil {
		_ = p.Signal(s) // it may have ended
	}
}

// judge requires that a follower announces only steps, never an older one than before, and has all of each.
func (t *stepTakers) judge(f *follower) {
	f.mu.Lock()
	announced := f.announced
	f.announced = nil
	f.mu.Unlock()
	for _, got := range announced {
		n := 1 + slices.IndexFunc(t.steps, func(e Event) bool { return e.Commit == got.Commit })
		if n < max(t.has[f], 1) {
			t.fleet.found(violated(NeverOlder, "%s had %d steps of %s, and then announced %s, which is step %d", f.name, t.has[f], t.steps[0].Repo, got.Commit, n))
			return
		}
		if f.localDir == "" || n == len(t.steps) { // or else the folder may be switching to the next
			f.judge(hasFiles(got.Path, t.steps[n-1].Files))
		}
		t.tally(got.Bytes, t.has[f], n)
		t.has[f] = n
	}
}

// tally counts a pull from one step to another by the way that its bytes show it to have taken.
func (t *stepTakers) tally(got pull.Bytes, from, to int) {
	// A step's patches take about 1/85 of its size. If they fail, the hub codes another or the files are mended, whose right parts count as local.
	onlyPatches := got.Hub+got.Peers < int64(to-from)*stepSize/60 && got.Local < stepSize/60
	switch {
	case from == 0 && to > 1:
		t.fleet.count("joined in mid-run")
	case from == 0 || !onlyPatches:
	case to == from+1:
		t.fleet.count("stepped by the feed")
	default:
		t.fleet.count("caught up by a chain")
	}
}

// worked returns nil once a step and a chain of steps have come as the trainer's patches alone.
func (t *stepTakers) worked(context.Context) error {
	return t.fleet.hasCounted("stepped by the feed", "caught up by a chain")
}

// hasFiles compares a folder with the Files of an Event.
func hasFiles(dir string, want map[string]string) error {
	for name, sum := range want {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		if name == markerPath && stockmimic.BlobID(data) != sum || name != markerPath && fmt.Sprintf("%x", sha256.Sum256(data)) != sum {
			return fmt.Errorf("%w: %s is not the trainer's", stockmimic.ErrWrongBytes, filepath.Join(dir, name))
		}
	}
	return nil
}
