package node

import (
	"context"
	"net/http"

	"granary/internal/host"
)

// hostMemory is a soft limit. A host only copies between sockets and files.
const hostMemory = 256 << 20

// Host holds the flags of a host.
type Host struct {
	Common
	Key      string `required:"" placeholder:"FILE" help:"This host's key file, from 'granary host key'."`
	Capacity Size   `placeholder:"SIZE" help:"The most that shards may take (default: the whole disk)."`
}

// Run serves until ctx ends.
func (f *Host) Run(ctx context.Context) error {
	return f.run(ctx, "host", f.Key, hostMemory, func(keys *Keyring) (service, error) {
		folder, err := f.folder("host", keys)
		if err != nil {
			return service{}, err
		}
		h, err := host.New(folder, int64(f.Capacity))
		if err != nil {
			return service{}, err
		}
		mux := http.NewServeMux()
		h.Register(mux)
		ready := func(ctx context.Context) error {
			_, err := h.Probe(ctx)
			return err
		}
		return service{routes: f.simulated(mux, &keys.Client, h.StoredBytes), work: h.Run, ready: ready}, nil
	})
}
