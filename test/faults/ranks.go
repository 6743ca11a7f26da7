package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/internal/must"
	"granary/test/cluster"
)

const (
	ranks       = 3
	stepsInRepo = 12
	stepSize    = 1200 << 10 // enough for each shard to be stored as a patch
)

// rankedJob is a training job whose ranks run `granary push --part`, each through another gateway. They are killed and frozen,
// and run again until they succeed. They draw these faults themselves, so they change none of the nemesis's choices.
//
// A step is one commit in the history, so it is judged as any other: a tree with shards of two steps breaks promise 4.
type rankedJob struct {
	user
	run    *run
	takers *stepTakers
}

func (j *rankedJob) train(ctx context.Context) {
	var clients []*cluster.Client
	var users []user
	for rank := range ranks {
		c := j.run.cluster.Client(cluster.Current)
		c.Binary, c.Endpoint, c.Token = j.run.cluster.Program(), j.Endpoints[rank%len(j.Endpoints)], j.token(organisation+"/")
		clients, users = append(clients, c), append(users, j.newUser(ranksStream+1+uint64(rank)))
	}
	defer func() { j.run.logf("ranks pushed %d steps", j.run.steps.Load()) }()
	var repos []string
	for i := 0; ctx.Err() == nil; i++ {
		repo, weights := j.repo(organisation, fmt.Sprint("ranked-", i)), checkpoint.New(j.rng.Uint64(), stepSize, ranks)
		repos = append(repos, repo)
		created := attempt(ctx, func(ctx context.Context) bool { return j.History.create(ctx, j.anyGateway(repo), repo).Outcome == OK })
		for step := 0; created && step < stepsInRepo && ctx.Err() == nil; step++ {
			e := j.save(repo, weights, clients)
			e = j.History.record(&stockmimic.Client{Endpoint: clients[0].Endpoint}, e, func(e *Event) error { return j.pushStep(ctx, e, clients, users) })
			if e.Commit == "" { // The run is over.
				break
			}
			j.takers.pushed(ctx, e)
			attempt(ctx, func(ctx context.Context) bool { return j.readStep(ctx, e, step+1) })
			weights = weights.Next(checkpoint.Step)
			j.think(time.Second)
			j.takers.beforeNext()
		}
		j.takers.leaveRepo()
		for len(repos) > trainedKept && attempt(ctx, func(ctx context.Context) bool {
			return j.History.delete(ctx, j.anyGateway(repos[0]), repos[0]).gone()
		}) {
			repos = repos[1:]
		}
		j.think(200 * time.Millisecond)
	}
}

// readStep looks main up and downloads a step, for Check to judge. It also requires that no step so far has made two commits.
func (j *rankedJob) readStep(ctx context.Context, step Event, steps int) bool {
	c := j.anyGateway(step.Repo)
	j.History.head(ctx, c, step.ref(), 2)
	if commits, _ := commitsOf(ctx, c, step.Repo); len(commits) > 1+steps { // a repository begins with one
		j.run.found(violated(AllOrNone, "%d steps have left %s with the commits %v", steps, step.Repo, commits))
	}
	return j.History.pull(ctx, c, step.ref(), step.Commit, false, nil).Outcome == OK
}

func savedBy(rank *cluster.Client) string { return filepath.Join(rank.Home, "saved") }

// save gives each rank its shard and a new marker, and returns the commit that they are to make.
func (j *rankedJob) save(repo string, weights *checkpoint.Checkpoint, clients []*cluster.Client) Event {
	e, marker := mainOf(repo).event(Commit), j.newMarker()
	e.Client, e.Marker = "ranks", stockmimic.BlobID(marker)
	e.Files = map[string]string{markerPath: e.Marker}
	for rank, c := range clients {
		shard := weights.Files[rank]
		data := must.Get(io.ReadAll(shard.Reader()))
		e.Files[shard.Name] = fmt.Sprintf("%x", sha256.Sum256(data))
		must.Do(os.MkdirAll(savedBy(c), 0o700))
		must.Do(os.WriteFile(filepath.Join(savedBy(c), shard.Name), data, 0o600))
		must.Do(os.WriteFile(filepath.Join(savedBy(c), markerPath), marker, 0o600))
	}
	return e
}

func (j *rankedJob) pushStep(ctx context.Context, e *Event, clients []*cluster.Client, users []user) error {
	printed := make([]string, ranks)
	var running sync.WaitGroup
	for rank, c := range clients {
		running.Go(func() {
			for printed[rank] == "" && ctx.Err() == nil {
				users[rank].think(50 * time.Millisecond)
				printed[rank] = j.runRank(ctx, users[rank], c, e.Repo, savedBy(c), "--part", fmt.Sprint(rank, "/", ranks), "--step", e.Marker, "--timeout=10s", "--keep-base")
			}
		})
	}
	running.Wait()
	ids := slices.Compact(slices.DeleteFunc(slices.Clone(printed), func(id string) bool { return id == "" }))
	if len(ids) == 0 {
		return ctx.Err()
	} else if len(ids) > 1 {
		j.run.found(violated(AllOrNone, "the ranks of one step of %s printed %q", e.Repo, printed))
	}
	e.Commit = ids[0]
	j.run.steps.Add(1)
	return nil
}

// excusedPush matches the failures that faults can cause. Among them, the grace is so short that cleanup takes files which wait for a rank.
var excusedPush = regexp.MustCompile(`nothing was committed|gave up on the hub|the hub no longer has|was never uploaded|another process has pushed`)

// runRank runs one process, which it may kill or freeze, and returns the commit id that this has printed, if any.
func (j *rankedJob) runRank(ctx context.Context, u user, c *cluster.Client, args ...string) string {
	cmd := c.PushCommand(ctx, args...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &stdout, &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if cmd.Start() != nil {
		return ""
	}
	// A signal fails only if the process has ended.
	switch draw, after := u.rng.IntN(8), time.Duration(u.rng.Int64N(int64(300*time.Millisecond))); draw {
	case 0, 1:
		time.AfterFunc(after, func() { _ = cmd.Process.Kill() })
	case 2:
		frozen := time.Duration(u.rng.Int64N(int64(longestFreeze)))
		time.AfterFunc(after, func() {
			_ = cmd.Process.Signal(syscall.SIGSTOP)
			time.AfterFunc(frozen, func() { _ = cmd.Process.Signal(syscall.SIGCONT) })
		})
	}
	if err := cmd.Wait(); err != nil && cmd.ProcessState.ExitCode() > 0 && !excusedPush.Match(stderr.Bytes()[max(bytes.Index(stderr.Bytes(), []byte("error:")), 0):]) {
		j.run.found(violated(Recovers, "a rank failed for good: %.2000s", &stderr))
	}
	return strings.TrimSpace(stdout.String())
}
