package filehash

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/upload"
	"granary/internal/parallel"
	"granary/internal/rpc"
)

// Sum fills in the SHA-256 and the home of files whose terms have been checked. A file's Xet hash determines its
// bytes, so a file that has been hashed before, for any user, is not read again. Each other large file is hashed at
// the home of its previous version, which has most of its bytes cached.
func (s *Hasher) Sum(ctx context.Context, to upload.Target, fileList []*files.Located) (err error) {
	hashed := make(chan bool, 1)
	defer func() { hashed <- err == nil }()
	s.advise(to, fileList, hashed)

	const hashesPerQuery = 4096
	var unknown []*files.Located
	for batch := range slices.Chunk(fileList, hashesPerQuery) {
		hashes := make([]xet.Hash, len(batch))
		for i, d := range batch {
			hashes[i] = d.Hash
		}
		sums, err := remote.Read(ctx, s.Cluster, files.KnownFiles{Hashes: hashes})
		if err != nil {
			return err
		}
		for i, d := range batch {
			d.SHA256, d.Home = sums[i], s.Cluster.Self().ID
			if d.SHA256 == (catalog.SHA256{}) {
				unknown = append(unknown, d)
			}
		}
	}
	// The longest files start first, since one file's hash cannot be split between cores.
	slices.SortStableFunc(unknown, func(a, b *files.Located) int { return cmp.Compare(b.Size, a.Size) })
	requests, gateways := s.assign(ctx, to, unknown)
	return parallel.For(ctx, len(unknown), filesAtOnce*len(gateways), func(ctx context.Context, i int) (err error) {
		d := unknown[i]
		for _, d.Home = range []catalog.NodeID{d.Home, standIn(gateways, d.Home, i)} {
			if d.Home == s.Cluster.Self().ID {
				break
			}
			if home, ok := s.peer(d.Home); ok {
				if d.SHA256, err = s.sumThere(ctx, home, requests[i]); err == nil || ctx.Err() != nil {
					return err
				}
				slog.Warn("hashing a file on another gateway instead", "err", err)
			}
		}
		d.Home = s.Cluster.Self().ID
		d.SHA256, err = s.sumHere(ctx, requests[i])
		return err
	})
}

// standIn picks the gateway that hashes the i-th file if its home fails. The files are dealt out evenly. Otherwise
// one gateway would do the work of two, in this push and again in the next, as those files' new home.
func standIn(gateways []catalog.NodeID, home catalog.NodeID, i int) catalog.NodeID {
	others := slices.DeleteFunc(slices.Clone(gateways), func(id catalog.NodeID) bool { return id == home })
	if len(others) == 0 {
		return home
	}
	return others[i%len(others)]
}

// assign chooses a home for each large file. It returns a request for every file, and the gateways that are up. A
// file that has no previous version stays on this gateway, where its bytes arrived, until such files would fill
// half of its cores or half of its cache. Further ones go to the other gateways in turn.
func (s *Hasher) assign(ctx context.Context, to upload.Target, files []*files.Located) (_ []sumRequest, gateways []catalog.NodeID) {
	var earlier *overlaps
	if len(files) > 0 && files[0].Size >= largeFile {
		earlier = s.overlaps(ctx, to)
	}
	self, turns := s.Cluster.Self().ID, []catalog.NodeID{}
	for _, m := range s.Cluster.Roster().WithRole(storage.Gateway) {
		if m.Up && m.ID != self {
			turns = append(turns, m.ID)
		}
	}
	rand.Shuffle(len(turns), func(i, j int) { turns[i], turns[j] = turns[j], turns[i] })
	turns = slices.Insert(turns, 0, self)

	requests := make([]sumRequest, len(files))
	turn, count, bytes := 0, 0, int64(0)
	for i, d := range files {
		requests[i] = (sumRequest{Flow: to.Flow(), File: fileread.Layout{Refs: d.Refs, Terms: d.Terms}})
		if d.Size < largeFile {
			continue
		}
		requests[i].Previous, d.Home = earlier.closest(d)
		if slices.Contains(turns, d.Home) {
			continue
		}
		if count > 0 && (count >= runtime.GOMAXPROCS(0)/2 || bytes+d.Size > s.CacheSize/2) {
			turn, count, bytes = turn+1, 0, 0
		}
		d.Home, count, bytes = turns[turn%len(turns)], count+1, bytes+d.Size
	}
	level(files, turns, s.CacheSize/2)
	return requests, turns
}

// level moves large files from the busiest homes to the idlest, since a push waits for the busiest. Without it, a
// gateway that is new or was away for one push would never get any files. cached is how many bytes a home can read from
// its own cache. A home that has no more than that to hash keeps all of its files.
func level(files []*files.Located, gateways []catalog.NodeID, cached int64) {
	load, total := map[catalog.NodeID]int64{}, int64(0)
	for _, d := range files {
		load[d.Home], total = load[d.Home]+d.Size, total+d.Size
	}
	most := max(total/int64(len(gateways)), cached)
	for _, d := range files {
		if d.Size < largeFile || load[d.Home] <= most {
			continue
		}
		idlest := slices.MinFunc(gateways, func(a, b catalog.NodeID) int { return cmp.Compare(load[a], load[b]) })
		if load[d.Home]-load[idlest] > d.Size*3/2 { // a smaller gain is not worth losing the home's saved states
			load[d.Home], load[idlest] = load[d.Home]-d.Size, load[idlest]+d.Size
			d.Home = idlest
		}
	}
}

// peer returns a gateway's address, and reports whether it is up and is not this one.
func (s *Hasher) peer(id catalog.NodeID) (rpc.Peer, bool) {
	m, ok := s.Cluster.Roster().Member(id)
	return m.Peer(), ok && m.Up && id != s.Cluster.Self().ID
}

// sumThere has another gateway hash a file. That may take minutes, so it probes the gateway
// meanwhile, and gives up on one that is paused or cut off.
func (s *Hasher) sumThere(ctx context.Context, gateway rpc.Peer, req sumRequest) (catalog.SHA256, error) {
	const probeEvery = 500 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for clock.Sleep(ctx, probeEvery) == nil {
			if !s.answers(ctx, gateway) {
				return
			}
		}
	}()
	return sumMethod.Call(ctx, s.Cluster.RPC, gateway, req)
}

// answers probes a gateway, and reports whether it is alive. An answer to another file's probe in the meantime
// counts too, because hashing fills the gateways' links, and one probe in thousands is then late.
func (s *Hasher) answers(ctx context.Context, gateway rpc.Peer) bool {
	const probeWithin = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	began := time.Now()
	if _, err := rpc.Probe.Call(ctx, s.Cluster.RPC, gateway, struct{}{}); err == nil {
		s.heard.Store(gateway.Name, time.Now())
		return true
	}
	last, ok := s.heard.Load(gateway.Name)
	return ok && last.(time.Time).After(began)
}

// overlaps indexes the large files of a repository's head by the chunks that they use, to find the previous version
// of a new file.
type overlaps struct {
	versions []fileVersion
	homes    []catalog.NodeID
	byBundle map[uint64][]headTerm // by generation
}

type headTerm struct {
	version    int
	start, end uint32
}

// overlaps indexes the target's head. It leaves out whatever it cannot read, since the result only
// guides a choice.
func (s *Hasher) overlaps(ctx context.Context, to upload.Target) *overlaps {
	const maxTermsPerBundle = 1024 // this bounds the work of closest
	o := &overlaps{byBundle: map[uint64][]headTerm{}}
	head, _ := s.Dedup.Head(ctx, to)
	for _, f := range head {
		if f.Size < largeFile {
			continue
		}
		l, err := s.Files.Layout(ctx, f)
		if err != nil {
			break
		}
		for _, t := range l.Terms {
			if gen := l.Refs[t.Bundle].Gen; len(o.byBundle[gen]) < maxTermsPerBundle {
				o.byBundle[gen] = append(o.byBundle[gen], headTerm{len(o.versions), t.Start, t.End})
			}
		}
		o.versions, o.homes = append(o.versions, fileVersion{f.SHA256, l}), append(o.homes, f.Home)
	}
	return o
}

// closest finds the file that shares the most chunks with d, and the newest if several do.
func (o *overlaps) closest(d *files.Located) (_ fileVersion, home catalog.NodeID) {
	shared, best := map[int]int{}, -1
	for _, t := range d.Terms {
		for _, h := range o.byBundle[d.Refs[t.Bundle].Gen] {
			shared[h.version] += max(int(min(t.End, h.end))-int(max(t.Start, h.start)), 0)
		}
	}
	for v, n := range shared {
		if n > shared[best] || n == shared[best] && v < best {
			best = v
		}
	}
	if best < 0 {
		return fileVersion{}, 0
	}
	return o.versions[best], o.homes[best]
}
