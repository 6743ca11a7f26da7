package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/rpc"
)

// OtherBackups finds the backups of other catalogs. It is implemented by backup.Writer.
type OtherBackups interface {
	// OthersOn returns the newest backup that a host has of each catalog other than the one that meta describes.
	OthersOn(ctx context.Context, host storage.Node, meta catalog.Meta) ([]storage.Backup, error)
}

// OtherCatalogs looks on the hosts for backups of other catalogs that have this cluster's key. An operator who has
// founded a new cluster where a restore was due should hear of that while it is easy to undo.
// It is safe for concurrent use.
type OtherCatalogs struct {
	tenure  *tenure.Tenure
	picture func() *fleet.Picture
	backups OtherBackups

	mu      sync.Mutex
	answers map[catalog.NodeID]answer
}

// answer is what one host said about the backups of other catalogs.
type answer struct {
	boot   uint64           // the host's boot id when it was asked
	newest []storage.Backup // the newest of each catalog
}

// NewOtherCatalogs returns an OtherCatalogs that has asked no host yet.
func NewOtherCatalogs(t *tenure.Tenure, picture func() *fleet.Picture, backups OtherBackups) *OtherCatalogs {
	return &OtherCatalogs{tenure: t, picture: picture, backups: backups, answers: map[catalog.NodeID]answer{}}
}

// Look asks each host that has not answered since it last started. One that fails is asked again in the next call.
func (o *OtherCatalogs) Look() error {
	meta, err := o.tenure.Meta()
	if err != nil {
		return err
	}
	due := slices.DeleteFunc(o.picture().Reachable(storage.Host), func(n storage.Node) bool { return o.answerOf(n.ID).boot == n.BootID })
	rpc.Each(due, func(n storage.Node) error {
		newest, err := o.backups.OthersOn(o.tenure.Context(), n, meta)
		if err == nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.answers[n.ID] = answer{n.BootID, newest}
		}
		return err
	})
	return nil
}

func (o *OtherCatalogs) answerOf(host catalog.NodeID) answer {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.answers[host]
}

// Warnings names the newest backup of each other catalog.
func (o *OtherCatalogs) Warnings() (all []string) {
	hosts, newest := map[uint64]int{}, map[uint64]storage.Backup{}
	for _, n := range o.picture().Nodes {
		for _, b := range o.answerOf(n.ID).newest {
			hosts[b.ID]++
			if b.ID > newest[b.EarlierIDs].ID {
				newest[b.EarlierIDs] = b
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(newest)) {
		b := newest[start]
		all = append(all, fmt.Sprintf("%d hosts hold backup %d of another catalog with this cluster's key, taken at %s. Its pieces are left alone. "+
			"To bring its files back, restore with `--backup %[2]d`. To give them up, empty the hosts' folders, a few at a time.",
			hosts[b.ID], b.ID, b.Time.Format(time.RFC3339)))
	}
	return all
}
