package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/internal/must"
)

// sitesCmd ships a checkpoint and its steps to followers in several sites, each behind a link of its own, and counts what
// crosses the links. One copy is what a follower takes that is alone in its site.
type sitesCmd struct {
	Away     []time.Duration   `default:"40ms,80ms,150ms" help:"The round trip on each site's link."`
	Servers  int               `default:"16" help:"Followers in each site."`
	RackSize int               `default:"8" help:"Followers in each rack."`
	Link     size              `default:"25MB" help:"Bytes a second on each link."`
	Steps    int               `default:"3" help:"Steps that every site takes. The last site is then cut off for two more."`
	Pause    time.Duration     `default:"5s" help:"The time between two steps."`
	Churn    int               `placeholder:"STEPS" help:"In place of the cut: this many steps in which a follower of each site freezes or dies, and another joins. Then one joins in mid-run, and a site is lost."`
	Beat     time.Duration     `default:"1s" help:"The time between two steps while that one joins."`
	SlowJoin int               `default:"1" placeholder:"N" help:"A follower that joins alone runs one part in N of the time until it has a version, as if the checkpoint were larger."`
	Stock    int               `placeholder:"N" help:"In place of all that: this many stock clients in the first site take each step, from one follower with --serve."`
	Direct   bool              `help:"Those clients ask the hub themselves."`
	Change   checkpoint.Change `default:"step" enum:"small-step,step,trained,tuned,dense" help:"What each step changes: ${enum}."`
	Data     dataFlags         `embed:"" set:"size=256MB"`
	Target   targetFlags       `embed:""`
}

// site is some followers behind one link.
type site struct {
	name    string
	link    *sharedLink
	isCut   atomic.Bool
	servers followers
	parts   atomic.Int64 // the bytes of parts and patches among those that have crossed the link
}

// sitesRun is the state of one run. Its first site has one follower.
type sitesRun struct {
	*sitesCmd
	samples
	hub     *target
	trainer *stepTrainer
	saved   *folder
	commit  string // of saved
	sites   []*site
	rng     *rand.Rand
}

func (c *sitesCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	first := c.Data.checkpoint(rng).Numbered()
	return c.Target.with(func(hub *target) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r := &sitesRun{sitesCmd: c, hub: hub, rng: rng, trainer: newStepTrainer(hub, "granary", hub.endpoint(0), 1)}
		for i, away := range slices.Concat(c.Away[:1], c.Away) {
			s, err := r.newSite(ctx, i, away)
			if err != nil {
				return err
			}
			defer func() { s.servers.stop() }()
			r.sites = append(r.sites, s)
		}
		if c.Stock > 0 {
			return r.measureStock(ctx, first, out)
		}
		if err := r.measure(ctx, first); err != nil {
			return err
		}
		r.print()
		if c.Churn > 0 {
			r.setChurnFigures(out)
			return nil
		}
		for _, name := range []string{"whole_x", "step_x", "step_parts_x", "step_s", "after_cut_parts_x", "joiner_x"} {
			out.set("worst_"+name, r.quantile(name, 1))
		}
		return nil
	})
}

func (r *sitesRun) newSite(ctx context.Context, i int, away time.Duration) (_ *site, err error) {
	s := &site{name: fmt.Sprint("site-", i)}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(must.Get(url.Parse(r.hub.endpoint(i))))
			p.Out.Host = p.In.Host // The URLs in answers must lead over the link too.
		},
		Transport:    &http.Transport{MaxIdleConnsPerHost: 1024},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
		ModifyResponse: func(resp *http.Response) error {
			path := resp.Request.URL.Path
			if s.isCut.Load() {
				return errors.New("the link is cut")
			} else if strings.Contains(path, "/patch/") || strings.Contains(path, "/frames/") {
				s.parts.Add(resp.ContentLength)
			}
			return nil
		},
	}
	farEnd := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if s.isCut.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, req)
	}))
	context.AfterFunc(ctx, farEnd.Close)
	s.link, err = newSharedLink(ctx, []string{farEnd.URL}, int64(r.Link), away)
	return s, err
}

func (r *sitesRun) addFollower(ctx context.Context, s *site) error {
	f, err := r.startFollower(ctx, s, len(s.servers))
	if err == nil {
		s.servers = append(s.servers, f)
	}
	return err
}

// startFollower starts the server that has this place in its site.
func (r *sitesRun) startFollower(ctx context.Context, s *site, place int) (follower, error) {
	client := r.hub.researcher(r.trainer.repo).client
	client.Endpoint, client.Binary = s.link.url, r.hub.binary
	dir := filepath.Join(client.Home, "model")
	w, err := startWorker(client.PullCommand(ctx, r.trainer.repo, "--follow", "--json", "--local-dir", dir,
		"--site", s.name, "--rack", fmt.Sprint(place/r.RackSize)))
	return follower{worker: w, dir: dir}, err
}

func (r *sitesRun) measure(ctx context.Context, first *checkpoint.Checkpoint) (err error) {
	if err := r.push(ctx, first); err != nil {
		return err
	}
	err = r.addFollower(ctx, r.sites[0])
	for i := range r.Servers * len(r.Away) {
		err = errors.Join(err, r.addFollower(ctx, r.sites[1+i%len(r.Away)]))
	}
	if err := errors.Join(err, r.await("whole", r.sites)); err != nil {
		return err
	}
	for range r.Steps {
		if err := r.step(ctx, r.sites); err != nil {
			return err
		}
	}
	if r.Churn > 0 {
		return r.churn(ctx)
	}
	others, last := r.sites[:len(r.Away)], r.sites[len(r.Away)]
	// The lone follower is cut off too, so that it shows what one copy of the two steps together is.
	last.isCut.Store(true)
	others[0].isCut.Store(true)
	if err := errors.Join(r.step(ctx, others[1:]), r.step(ctx, others[1:])); err != nil {
		return err
	}
	last.isCut.Store(false)
	others[0].isCut.Store(false)
	if err := r.await("after_cut", []*site{others[0], last}); err != nil {
		return err
	}
	return r.join(ctx, last)
}

// push counts the links' bytes from zero again.
func (r *sitesRun) push(ctx context.Context, version *checkpoint.Checkpoint) (err error) {
	if r.saved, err = r.hub.folder(version); err != nil {
		return err
	}
	for _, s := range r.sites {
		s.link.down.Store(0)
		s.parts.Store(0)
	}
	done, err := r.trainer.push(ctx, r.saved)
	r.commit = done.Commit
	return err
}

func (r *sitesRun) pushNext(ctx context.Context) error {
	old := r.saved
	return errors.Join(r.push(ctx, old.Next(r.Change)), old.remove())
}

func (r *sitesRun) step(ctx context.Context, reached []*site) error {
	if err := errors.Join(clock.Sleep(ctx, r.Pause), r.pushNext(ctx)); err != nil {
		return err
	}
	return r.await("step", reached)
}

// await waits for the sites to have the saved version. If the lone follower's is among them, it notes the others' copies.
func (r *sitesRun) await(kind string, sites []*site) (err error) {
	began := time.Now()
	for _, s := range sites {
		pulls, err := s.servers.awaitCommit(r.commit)
		if err != nil {
			return err
		}
		for _, p := range pulls {
			if kind == "step" && s != r.sites[0] {
				r.add("calm_pull_s", p.Seconds.Switched)
			}
		}
	}
	r.add(kind+"_s", time.Since(began).Seconds())
	alone := r.sites[0]
	for _, s := range sites {
		if s != alone && sites[0] == alone {
			r.add(kind+"_x", float64(s.link.down.Load())/float64(alone.parts.Load()))
			r.add(kind+"_parts_x", float64(s.parts.Load())/float64(alone.parts.Load()))
		}
	}
	for _, s := range sites {
		err = errors.Join(err, s.servers.check(r.saved))
	}
	return err
}

// join starts one more follower between two steps, and notes the share of the checkpoint that it takes from the hub.
func (r *sitesRun) join(ctx context.Context, s *site) error {
	if err := errors.Join(clock.Sleep(ctx, 2*r.Pause), r.addFollower(ctx, s)); err != nil {
		return err
	}
	joiner, began := s.servers[len(s.servers)-1:], time.Now()
	release := r.throttle(ctx, joiner)
	got, err := joiner.await()
	release()
	if err != nil {
		return err
	}
	r.add("join_s", time.Since(began).Seconds())
	r.add("joiner_x", got.Hub/float64(r.saved.Size()))
	return joiner.check(r.saved)
}
