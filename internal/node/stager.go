package node

import (
	"context"
	"errors"

	"granary/internal/catalog/storage"
	"granary/internal/stager"
)

// Stager holds the flags of a stager.
type Stager struct {
	Common
	Member
	StagingSize Size `placeholder:"SIZE" help:"The most that staged bundles may take (default: the whole disk). Idle room caches previous versions."`
	Memory      Size `default:"4GiB" help:"Memory to stay within. More places more bundles at once. As much again may be resident as a cache of steps, which the kernel can take back."`
}

// Run serves until ctx ends.
func (f *Stager) Run(ctx context.Context) error {
	return f.run(ctx, "stager", f.Key, f.Memory, func(keys *Keyring) (service, error) {
		m, err := f.link(f.Common, storage.Stager, keys)
		if err != nil {
			return service{}, err
		}
		folder, err := f.folder("stager", keys)
		if err != nil {
			return service{}, err
		}
		s, err := stager.New(stager.Config{Name: f.Name, URL: m.self.URL, Folder: folder,
			Capacity: int64(f.StagingSize), Memory: int64(f.Memory) / 8 * 5, HashMemory: int64(f.Memory) / 4, LatestMemory: int64(f.Memory), Cluster: m.client})
		if err != nil {
			return service{}, err
		}
		served := m.service(f.Common, s.Register, s.Run)
		served.ready = func(ctx context.Context) error { return errors.Join(s.Ready(ctx), m.ready(ctx)) }
		return served, nil
	})
}
