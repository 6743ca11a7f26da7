package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"granary/internal/client/stockmimic"
	"granary/internal/must"
	"granary/test/cluster"
)

// stockUser runs one version of the stock client against the mover's branch. It keeps its
// cache, so that a stale success shows, and it is judged by what lands on its disk.
type stockUser struct {
	user
	name    string
	python  python
	gateway cluster.Node
	mover   *mover // nil if it has repositories of its own
	outages *outages
}

// newStockUsers returns each version with and without Xet, spread over the gateways.
func newStockUsers(c *cluster.Cluster, m *mover, o *outages) (users []*stockUser) {
	gateways := c.Nodes("gateway")
	for _, protocol := range []string{"xet", "plain"} {
		for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
			client := c.Client(version)
			client.Token, client.Env = m.token(organisation+"/"), []string{"HF_HUB_DISABLE_PROGRESS_BARS=1"}
			if protocol == "plain" {
				client.Env = append(client.Env, "HF_HUB_DISABLE_XET=1")
			}
			i := len(users)
			users = append(users, &stockUser{m.newUser(stockStream + uint64(i)), version + "/" + protocol,
				python{client: client}, gateways[(i+int(m.Seed%8))%len(gateways)], m, o})
		}
	}
	return users
}

func (s *stockUser) run(ctx context.Context) {
	wire := newWire(must.Get(url.Parse(s.gateway.URL)))
	defer wire.Close()
	defer s.python.close()
	s.python.client.Endpoint = wire.URL
	var last string
	for calls := 0; ctx.Err() == nil; s.think(500 * time.Millisecond) {
		repo := s.mover.current.Load()
		if repo == nil {
			continue
		}
		if *repo != last {
			_ = os.RemoveAll(filepath.Join(s.python.client.Home, "hub")) // only to save space
			last = *repo
		}
		calls++
		if calls%8 == 2 {
			s.push(ctx, last, modelOf(s.newMarker()))
		} else {
			s.download(ctx, last, []string{"", markerPath, weightsPath, weightsPath}[s.rng.IntN(4)])
		}
	}
}

func (s *stockUser) record(e Event, call func(*Event) error) Event {
	e.Client = s.name
	return s.History.record(&stockmimic.Client{Endpoint: s.gateway.URL}, e, call)
}

func (s *stockUser) push(ctx context.Context, repo string, m model) Event {
	paths := map[string]string{}
	return s.record(m.commitEvent(mainOf(repo)), func(e *Event) (err error) {
		for name, content := range m.files() {
			paths[name] = filepath.Join(s.python.client.Home, name)
			err = errors.Join(err, os.MkdirAll(s.python.client.Home, 0o700), os.WriteFile(paths[name], content, 0o600))
		}
		if err == nil {
			e.Commit, err = s.python.call(ctx, stockRequest{Repo: repo, Push: paths, Parent: m.parent})
		}
		return err
	})
}

// download fetches one file of main, or for "" all of them.
func (s *stockUser) download(ctx context.Context, repo, file string) {
	s.record(mainOf(repo).event(Download), func(e *Event) error {
		return s.fetch(ctx, e, file, []string{markerPath, weightsPath}, modelOf)
	})
}

// fetch makes the call of a Download, and fills in what has landed on the disk. names are all the files of main.
func (s *stockUser) fetch(ctx context.Context, e *Event, file string, names []string, modelOf func(marker []byte) model) error {
	snapshot, err := s.python.call(ctx, stockRequest{Repo: e.Repo, File: file})
	if err != nil {
		return err
	}
	if file != "" {
		snapshot, names = filepath.Dir(snapshot), []string{file}
	}
	e.Commit, e.Outage = filepath.Base(snapshot), s.outages.since(s.gateway.Name, e.Call)
	e.Marker, err = markerOnDisk(snapshot, names, modelOf)
	if errors.Is(err, fs.ErrNotExist) && !e.Outage && (s.mover == nil || s.mover.isCurrent(e.Repo)) {
		return fmt.Errorf("%w: the download succeeded, but %w", stockmimic.ErrWrongBytes, err)
	}
	return err
}

// markerOnDisk returns the id of the marker of the one model that these files must all be of.
func markerOnDisk(dir string, names []string, modelOf func(marker []byte) model) (string, error) {
	var m model
	for _, name := range names {
		got, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return "", err
		}
		if m.marker == nil {
			m = modelOf(markerIn(name, got))
		}
		if !bytes.Equal(got, m.files()[name]) {
			return "", fmt.Errorf("%w: %s is not all of the commit marked %q", stockmimic.ErrWrongBytes, filepath.Join(dir, name), m.marker)
		}
	}
	return stockmimic.BlobID(m.marker), nil
}

// worked returns nil once this client has both pushed and downloaded.
func (s *stockUser) worked() error {
	events := s.History.Events()
	for _, kind := range []Kind{Download, Commit} {
		ours := slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return e.Client != s.name || e.Kind != kind })
		if !slices.ContainsFunc(ours, func(e Event) bool { return e.Outcome == OK }) {
			return fmt.Errorf("no %s of %s has succeeded: %v", kind, s.name, ours[max(len(ours)-1, 0):])
		}
	}
	return nil
}
