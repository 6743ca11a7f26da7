package push

// This file gives a trainer that has restarted, and so holds no earlier version, the branch's head to compare with.
//
// It downloads only the tensors that its own files have too, whichever files they are in. That is as many bytes as a push in full
// would send, but the hub and every follower then get a patch.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
	"granary/internal/parallel"
)

const (
	indexPath, onlyWeightsPath = "model.safetensors.index.json", "model.safetensors"
	// rangeLen and rangesAtOnce bound the memory of the downloads that are under way.
	rangeLen, rangesAtOnce = 16 << 20, 8
)

// hubVersion is the weights at the top of a commit.
type hubVersion struct {
	ctx      context.Context // it lasts for one push
	hub      *hubcall.Client
	commit   string
	failed   func(why error)
	files    map[string]*hubFile
	holders  map[string]string // the path of the file that has each tensor; nil if there is only one file
	fetching *semaphore.Weighted
}

// hubFile has room for all of its bytes, which takes memory only where they have been fetched.
type hubFile struct {
	InMemory
	listed hubapi.File
	open   func() error // makes the room, and reads the header
}

func (p *Pusher) versionOnHub(ctx context.Context) *hubVersion {
	var said sync.Once
	v := &hubVersion{ctx: ctx, hub: p.Hub, commit: p.head, files: map[string]*hubFile{}, fetching: semaphore.NewWeighted(rangesAtOnce)}
	v.failed = func(why error) {
		said.Do(func() {
			if ctx.Err() == nil {
				p.Say(fmt.Sprintf("Some weights are sent in full, since those on the branch could not be read (%v).", why))
			}
		})
	}
	if err := v.list(); err != nil {
		v.failed(err)
	}
	return v
}

func (v *hubVersion) list() error {
	listed, err := v.hub.Files(v.ctx, v.commit)
	var index struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	for _, l := range listed {
		if l.Path == indexPath {
			text, err := v.hub.ReadFile(v.ctx, v.commit, l)
			if err := cmp.Or(err, json.Unmarshal(text, &index)); err != nil {
				return err
			}
		} else if l.SHA256 != "" && l.Size >= leastPatched {
			f := &hubFile{InMemory: InMemory{Path: l.Path, sha256: l.SHA256}, listed: l}
			f.open = sync.OnceValue(func() error { return v.open(f) })
			v.files[l.Path] = f
		}
	}
	v.holders = index.WeightMap
	return err
}

func (v *hubVersion) open(f *hubFile) (err error) {
	if f.Bytes, err = unix.Mmap(-1, 0, int(f.listed.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE); err != nil {
		return err
	} else if err := v.download(f, 0, leastPatched); err != nil {
		return err
	}
	return v.download(f, leastPatched, min(safetensors.LengthSize+safetensors.HeaderLength(f.Bytes), f.listed.Size))
}

func (v *hubVersion) download(f *hubFile, from, to int64) error {
	return parallel.For(v.ctx, int(max(to-from+rangeLen-1, 0)/rangeLen), rangesAtOnce, func(ctx context.Context, i int) error {
		if err := v.fetching.Acquire(ctx, 1); err != nil {
			return err
		}
		defer v.fetching.Release(1)
		start := from + int64(i)*rangeLen
		data, err := v.hub.ReadRange(ctx, v.commit, f.listed, start, min(start+rangeLen, to))
		copy(f.Bytes[start:], data)
		return err
	})
}

func (v *hubVersion) holder(tensor string) *InMemory {
	f := v.files[cmp.Or(v.holders[tensor], onlyWeightsPath)]
	if f == nil {
		return nil
	} else if err := f.open(); err != nil {
		v.failed(err)
		return nil
	}
	return &f.InMemory
}

func (v *hubVersion) fetch(plan patch.Plan) bool {
	// Segments that follow one another in a base are downloaded as one.
	for rest := plan; len(rest) > 0; {
		first, end := rest[0], rest[0].BaseOffset
		for ; len(rest) > 0 && rest[0].Base == first.Base && rest[0].BaseOffset == end; rest = rest[1:] {
			end += int64(rest[0].Len)
		}
		if first.Base == "" {
			continue
		} else if err := v.download(v.files[first.Base], first.BaseOffset, end); err != nil {
			v.failed(err)
			return false
		}
	}
	return true
}

func (v *hubVersion) release() {
	for _, f := range v.files {
		if f.Bytes != nil {
			_ = unix.Munmap(f.Bytes) // It fails only for what was not mapped.
		}
	}
}
