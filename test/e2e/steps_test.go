package e2e

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/gateway/steptimes"
	"granary/test/cluster"
)

func stepsThrough(t *testing.T, c *cluster.Cluster, gateway int, token string) (steps steptimes.Steps) {
	t.Helper()
	client := c.Client(cluster.Current)
	client.Endpoint, client.Token = c.Gateways()[gateway], token
	cmd := client.PullCommand(t.Context(), repo, "--json")
	cmd.Args[1] = "steps"
	out, err := cluster.Output(cmd)
	must(t, err)
	must(t, json.Unmarshal([]byte(out), &steps))
	return steps
}

// No time is judged by its length. Each must lie between two moments that the test has brought about.
func TestStepsSaysWhereTheTimeWent(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	trainer, cp := newPusher(t, c), newCheckpoint(t, 8*mib, 2)
	files := contentsOf(t, cp)
	base := files.inFolder(t)
	trainer.push(anyAmount, repo, base)
	var servers []*followingServer
	for i := range 2 {
		p := newPuller(t, c, cluster.Current)
		p.Endpoint = c.Gateways()[i]
		servers = append(servers, p.follow("--no-peers", "--name", fmt.Sprint("server-", i)))
		servers[i].next(files)
	}
	awaitLast := func(reached int) (last steptimes.Step) {
		t.Helper()
		eventually(t, fmt.Sprint(reached, " followers have the step"), func() bool {
			last = stepsThrough(t, c, 0, c.Token).Steps[0]
			return last.Reached == reached
		})
		return last
	}
	between := func(s steptimes.Step, what string, seconds *float64, from, to time.Time) {
		t.Helper()
		const clocks = 250 * time.Millisecond // The gateways follow the leader's to within a call.
		if seconds == nil {
			t.Fatalf("%s is not known: %+v", what, s)
		} else if at := s.Started.Add(time.Duration(*seconds * float64(time.Second))); at.Before(from.Add(-clocks)) || at.After(to.Add(clocks)) {
			t.Errorf("%s at %v, and not from %v to %v", what, at, from, to)
		}
	}

	began := time.Now()
	cp = cp.Next(checkpoint.Step)
	files = contentsOf(t, cp)
	files.publish(t, c, repo)
	ended := time.Now()
	s := awaitLast(2)
	between(s, "the upload began", new(0.0), began, ended)
	between(s, "it was committed", s.Seconds.Committed, began, ended)
	if s.From != steptimes.FromRequest || s.SlowestRank != nil || s.Followers != 2 {
		t.Errorf("after hf upload: %+v", s)
	}

	// One rank is held up, on another gateway, and one server is frozen.
	base = files.inFolder(t)
	cp = cp.Next(checkpoint.Step)
	files = contentsOf(t, cp)
	must(t, servers[1].cmd.Process.Signal(syscall.SIGSTOP))
	defer servers[1].cmd.Process.Signal(syscall.SIGCONT)
	var gate turnstile
	gate.shut.Store(true)
	late := newPusher(t, c)
	late.Endpoint = c.Gateways()[1]
	results, began := make(chan error), time.Now()
	for i, rank := range []pusher{trainer, late.through(gate.before(sendsManifest))} {
		name := cp.Files[i].Name
		args := []string{repo, contents{name: files[name]}.inFolder(t), "--step=2", fmt.Sprintf("--part=%d/2", i), "--early", "--base", base}
		go func() {
			_, err := rank.try(args...)
			results <- err
		}()
	}
	eventually(t, "the rank is held", gate.isHolding)
	held := time.Now()
	eventually(t, "the other has come", func() bool {
		n, err := cluster.Metric(c.Nodes("gateway")[:1], `granary_gateway_request_seconds_count{route="POST /api/models/{owner}/{name}/part/`)
		return err == nil && n == 2 && time.Since(held) > time.Second
	})
	opened := time.Now()
	gate.shut.Store(false)
	must(t, <-results)
	must(t, <-results)
	ended = time.Now()
	s = awaitLast(1)
	between(s, "the push began", new(0.0), began, held)
	between(s, "it was stored", s.Seconds.Stored, opened, ended)
	between(s, "it was committed", s.Seconds.Committed, opened, ended)
	between(s, "half had it", s.Seconds.Half, opened, time.Now())
	if s.Ranks != 2 || s.SlowestRank.Rank != 1 || s.SlowestServer.String() != "server-1 (lacks it)" || s.Seconds.All != nil ||
		!strings.HasPrefix(s.SlowestStager.String(), "stager-") {
		t.Errorf("with a late rank and a frozen server: %+v", s)
	}
	time.Sleep(time.Second) // It is then too late to be taken for the other server.
	thawed := time.Now()
	must(t, servers[1].cmd.Process.Signal(syscall.SIGCONT))
	s = awaitLast(2)
	between(s, "all had it", s.Seconds.All, thawed, time.Now())

	all := stepsThrough(t, c, 0, c.Token)
	for name, want := range map[string]float64{
		fmt.Sprintf(`last_step_seconds{repo_id="%d",stage="all"}`, all.RepoID): 2 * *s.Seconds.All,
		`step_seconds_count{stage="committed"}`:                                3,
		`step_seconds_count{stage="all"}`:                                      2,
	} {
		eventually(t, fmt.Sprint(name, " is ", want), func() bool {
			got, err := cluster.Metric(c.Nodes("gateway"), "granary_gateway_"+name)
			return err == nil && got == want
		})
	}
	for i, name := range c.Names("gateway") {
		must(t, c.Kill(name))
		must(t, c.Sim("start", name))
		eventually(t, name+" has the same answer", func() bool { return reflect.DeepEqual(stepsThrough(t, c, i, c.Token), all) })
	}

	_, err := c.Granary("user", "add", "visitor")
	must(t, err)
	token, err := c.Granary("token", "create", "visitor")
	must(t, err)
	token = strings.TrimSpace(token)
	if out, err := c.GranaryAs(token, "steps", repo); err == nil {
		t.Errorf("a stranger was shown a private repository's steps:\n%s", out)
	}
	_, err = c.Client(cluster.Current).Python("import huggingface_hub, sys; huggingface_hub.update_repo_settings(sys.argv[1], private=False)", repo)
	must(t, err)
	out, err := c.GranaryAs(token, "steps", repo)
	if err != nil || !strings.Contains(out, "2 of 2") || strings.Contains(out, "stager-") || strings.Contains(out, "server-") {
		t.Errorf("an outsider was shown (%v):\n%s", err, out)
	}
}
