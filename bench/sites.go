package main

import (
	"context"
	"errors"
	"fmt"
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
	Away     []time.Duration `default:"40ms,80ms,150ms" help:"The round trip on each site's link."`
	Servers  int             `default:"16" help:"Followers in each site."`
	RackSize int             `default:"8" help:"Followers in each rack."`
	Link     size            `default:"25MB" help:"Bytes a second on each link."`
	Steps    int             `default:"3" help:"Steps that every site takes. The last site is then cut off for two more."`
	Pause    time.Duration   `default:"5s" help:"The time between two steps."`
	Data     dataFlags       `embed:"" set:"size=256MB"`
	Target   targetFlags     `embed:""`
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
	sites   []*site
}

func (c *sitesCmd) Run(ctx context.Context, out *figures) error {
	first := c.Data.checkpoint(c.Data.random(out)).Numbered()
	return c.Target.with(func(hub *target) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r := &sitesRun{sitesCmd: c, hub: hub, trainer: newStepTrainer(hub, "granary", hub.endpoint(0), 1)}
		for i, away := range slices.Concat(c.Away[:1], c.Away) {
			s, err := r.newSite(ctx, i, away)
			if err != nil {
				return err
			}
			defer func() { s.servers.stop() }()
			r.sites = append(r.sites, s)
		}
		if err := r.measure(ctx, first); err != nil {
			return err
		}
		r.print()
		for _, name := range []string{"whole_x", "step_x", "step_parts_x", "step_s", "after_cut_parts_x", "joiner_x"} {
			out.set("worst_"+name, r.quantile(name, 1))
		}
		return nil
	})
}

func (r *sitesRun) newSite(ctx context.Context, i int, away time.Duration) (_ *site, err error) {
	s := &site{name: fmt.Sprint("site-", i)}
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(p *httputil.ProxyRequest) { p.SetURL(must.Get(url.Parse(r.hub.endpoint(i)))) },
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
	client := r.hub.researcher(r.trainer.repo).client
	client.Endpoint, client.Binary = s.link.url, r.hub.binary
	dir := filepath.Join(client.Home, "model")
	w, err := startWorker(client.PullCommand(ctx, r.trainer.repo, "--follow", "--json", "--local-dir", dir,
		"--site", s.name, "--rack", fmt.Sprint(len(s.servers)/r.RackSize)))
	if err == nil {
		s.servers = append(s.servers, follower{worker: w, dir: dir})
	}
	return err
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
	_, err = r.trainer.push(ctx, r.saved)
	return err
}

func (r *sitesRun) step(ctx context.Context, reached []*site) error {
	old := r.saved
	if err := errors.Join(clock.Sleep(ctx, r.Pause), r.push(ctx, old.Next(checkpoint.Step))); err != nil {
		return err
	}
	return errors.Join(r.await("step", reached), old.remove())
}

// await waits for the sites to have the saved version. If the lone follower's is among them, it notes the others' copies.
func (r *sitesRun) await(kind string, sites []*site) (err error) {
	began := time.Now()
	for _, s := range sites {
		if _, err := s.servers.await(); err != nil {
			return err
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
	joiner := s.servers[len(s.servers)-1:]
	got, err := joiner.await()
	if err != nil {
		return err
	}
	r.add("joiner_x", got.Hub/float64(r.saved.Size()))
	return joiner.check(r.saved)
}
