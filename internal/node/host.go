package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"granary/internal/clock"
	"granary/internal/host"
	"granary/internal/piece"
	"granary/internal/s3"
)

const (
	// hostMemory is a soft limit. A host only copies between sockets and files.
	hostMemory = 256 << 20
	// restartHostAfter is how long one of many hosts waits after it has failed.
	restartHostAfter = 10 * time.Second
)

// Host holds the flags of a host.
type Host struct {
	Common
	Key      string `required:"" placeholder:"FILE" help:"This host's key file, from 'granary host key'."`
	Capacity Size   `placeholder:"SIZE" help:"The most that shards may take (default: the whole disk). Object storage needs it."`
}

func (c Common) inObjectStorage() bool { return strings.HasPrefix(c.Dir, s3.Scheme) }

// Validate refuses flags with which a host in object storage could never start.
func (f *Host) Validate() error {
	if !f.inObjectStorage() {
		return nil
	}
	_, err := s3.Open(f.Dir)
	if err == nil && f.Capacity == 0 {
		return errors.New("a bucket never fills up, so give --capacity: the most that you will pay for")
	}
	return err
}

// Run serves until ctx ends.
func (f *Host) Run(ctx context.Context) error {
	f.setUpProcess(hostMemory)
	return f.runHost(ctx)
}

// RunHosts serves many hosts until ctx ends. One that fails is started again, so that no provider's outage stops the others.
func RunHosts(ctx context.Context, hosts []Host) error {
	for i, h := range hosts {
		for _, other := range hosts[:i] {
			if h.Name == other.Name || h.Dir == other.Dir || h.Listen == other.Listen {
				return fmt.Errorf("%s repeats the name, the folder or the address of %s", h.Name, other.Name)
			}
		}
	}
	process := hosts[0].Common
	process.Name = "hosts"
	process.setUpProcess(hostMemory * Size(len(hosts)))
	var running sync.WaitGroup
	for _, h := range hosts {
		running.Go(func() {
			for ; ctx.Err() == nil; clock.Sleep(ctx, restartHostAfter) {
				if err := h.runHost(ctx); err != nil {
					slog.Error("a host has failed, and will be started again", "host", h.Name, "error", err)
				}
			}
		})
	}
	running.Wait()
	return nil
}

func (f *Host) runHost(ctx context.Context) error {
	return f.runNode(ctx, "host", f.Key, func(keys *Keyring) (service, error) {
		store, err := f.open(ctx, keys)
		if err != nil {
			return service{}, err
		}
		h, mux := host.Host{Store: store}, http.NewServeMux()
		h.Register(mux)
		localDir := f.Dir
		if f.inObjectStorage() {
			localDir = ""
		}
		piece.NewDoubts(localDir).Register(mux, h.Probe)
		ready := func(ctx context.Context) error {
			_, err := h.Probe(ctx)
			return err
		}
		return service{routes: f.simulated(mux, &keys.Client, h.StoredBytes), work: h.Run, ready: ready}, nil
	})
}

func (f *Host) open(ctx context.Context, keys *Keyring) (host.Store, error) {
	if f.inObjectStorage() {
		objects, err := s3.Open(f.Dir)
		if err != nil {
			return nil, err
		}
		return piece.OpenObjects(ctx, objects, piece.Owner{Cluster: keys.cluster, Node: f.Name}, int64(f.Capacity))
	}
	folder, err := f.folder("host", keys)
	if err != nil {
		return nil, err
	}
	return piece.OpenFolder(folder, int64(f.Capacity))
}
