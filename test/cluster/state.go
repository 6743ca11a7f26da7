package cluster

import (
	"context"
	"fmt"
	"time"

	"granary/internal/control/leaderapi"
)

// Status holds the stable fields of `granary status --json`.
type Status struct {
	Leader  string
	Bundles struct{ Staged, Placed, Degraded, Lost int }
	Staging struct {
		Used     int64 `json:"used_bytes"`
		Capacity int64 `json:"capacity_bytes"`
	}
	LogicalBytes int64 `json:"logical_bytes"`
	UniqueBytes  int64 `json:"unique_bytes"`
	DeadBytes    int64 `json:"dead_bytes"`
	Backups      []struct{ Shards int }
	Keys         leaderapi.Keys
}

// Status runs `granary status`.
func (c *Cluster) Status() (s Status, err error) {
	err = c.JSON(&s, "status", "--json")
	return s, err
}

// File holds the stable fields of `granary inspect --json`.
type File struct {
	SHA256  string
	Size    int64
	Bundles []struct {
		Hash, State    string
		Generation     uint64
		Size           int64
		Stagers, Hosts []string
		Patch          struct{ Carriers []struct{ Generation uint64 } }
	}
}

// Inspect runs `granary inspect`.
func (c *Cluster) Inspect(repo, path string) (f File, err error) {
	err = c.JSON(&f, "inspect", repo, path, "--json")
	return f, err
}

// HostStats is what hosts have counted since they started.
type HostStats struct {
	Name        string
	Gets, Puts  int64
	BytesOut    int64 `json:"bytes_out"`
	BytesIn     int64 `json:"bytes_in"`
	StoredBytes int64 `json:"stored_bytes"`
}

// Stats runs `granary sim stats`, and returns the sum and each live host's counts.
func (c *Cluster) Stats() (sum HostStats, hosts []HostStats, err error) {
	var out struct{ Hosts []HostStats }
	err = c.JSON(&out, "sim", "--dir", c.Dir, "stats")
	for _, h := range out.Hosts {
		sum.Gets += h.Gets
		sum.Puts += h.Puts
		sum.BytesOut += h.BytesOut
		sum.BytesIn += h.BytesIn
		sum.StoredBytes += h.StoredBytes
	}
	return sum, out.Hosts, err
}

// Await polls the status until it satisfies ok, for at most Patience.
func (c *Cluster) Await(ok func(Status) bool) (Status, error) {
	return c.AwaitWithin(context.Background(), ok)
}

// AwaitWithin is Await, and also gives up when ctx ends.
func (c *Cluster) AwaitWithin(ctx context.Context, ok func(Status) bool) (Status, error) {
	for deadline := time.Now().Add(Patience); ; time.Sleep(200 * time.Millisecond) {
		if ctx.Err() != nil {
			return Status{}, ctx.Err()
		}
		s, err := c.Status()
		if err == nil && ok(s) {
			return s, nil
		}
		if time.Now().After(deadline) {
			if err != nil {
				return s, err
			}
			return s, fmt.Errorf("the status is still %+v after %v", s, Patience)
		}
	}
}

// Drained is for Await: every bundle is on the hosts, and staging is empty.
func Drained(s Status) bool { return s.Bundles.Staged == 0 && s.Staging.Used == 0 }

// Whole is for Await: drained, with no shard known to be missing.
func Whole(s Status) bool { return Drained(s) && s.Bundles.Degraded == 0 && s.Bundles.Lost == 0 }
