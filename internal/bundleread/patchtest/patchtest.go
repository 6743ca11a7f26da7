// Package patchtest stores a committed file as patches on a running cluster, at the moment that a test chooses.
package patchtest

import (
	"context"
	"crypto/rand"
	"io"
	"slices"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// Swap is Stage and then Record.
func Swap(ctx context.Context, c *remote.Client, file, base files.Located) {
	Record(ctx, c, Stage(ctx, c, file, base))
}

// Stage codes a file's bundles against the same offsets of a base, and stages their pack. It returns the command that
// swaps them. Neither file may have a stored list of terms.
func Stage(ctx context.Context, c *remote.Client, file, base files.Located) storage.RecordPack {
	must.Do(c.Refresh(ctx))
	src := bundleread.New(c, shardio.New(c)).Source(ctx, file.Refs...)
	stretches := func(f files.Located) (all []pack.Stretch) {
		for _, t := range f.Terms {
			from := must.Get(src.Table(f.Bundles[t.Bundle])).DecodedOffset(int(t.Start))
			all = append(all, pack.Stretch{Bundle: f.Bundles[t.Bundle], From: from, To: from + int(t.Size)})
		}
		return all
	}
	var planner pack.Planner
	planner.Add(patch.Plan{{Len: int(file.Size), Base: "base"}}, stretches(file), map[string][]pack.Stretch{"base": stretches(base)})
	var members []*pack.Member
	for _, hash := range file.Bundles {
		members = append(members, must.Get(pack.Code(src, hash, planner.Plan(hash))))
	}
	p := must.Get(pack.Assemble(members))

	stagers := c.Roster().WithRole(storage.Stager)[:storage.Copies]
	gen := must.Get(remote.Do(ctx, c, storage.OpenUpload{Hash: p.Hash, Owner: c.Roster().WithRole(storage.Gateway)[0].ID})).Gen
	record := storage.RecordPack{Ref: p.Table.Ref(gen, p.Hash), Repo: file.Repo}
	must.Get(rand.Read(record.Key[:]))
	for _, stager := range stagers {
		receipt := must.Get(piece.Client{RPC: c.RPC}.Put(ctx, stager.Peer(), piece.Put{Name: piece.CopyName(gen, gen), Len: record.Ref.Len()},
			func(w io.Writer) error {
				_, err := w.Write(slices.Concat(p.Body, []byte(p.Table)))
				return err
			}, nil))
		record.Receipts = append(record.Receipts, storage.Receipt{Node: stager.ID, BootID: receipt.Boot, Index: storage.CopyIndex})
	}
	for i, m := range members {
		member := storage.Member{Ref: m.Ref(0), Replaces: file.Refs[i].Gen, Place: storage.Place(p.Places[i]), Len: uint32(m.Len())}
		for _, b := range m.Bases() {
			member.Bases = append(member.Bases, storage.Carrier{Hash: b.Hash, Chunks: b.Chunks, Repo: base.Repo})
		}
		record.Members = append(record.Members, member)
	}
	return record
}

// Record sends the command, and deletes the pieces that it frees.
func Record(ctx context.Context, c *remote.Client, record storage.RecordPack) {
	packed := must.Get(remote.Do(ctx, c, record))
	for _, ref := range packed.Refs {
		if ref.Gen == 0 {
			panic("a bundle was left plain")
		}
	}
	for _, at := range packed.Condemned {
		node, _ := c.Roster().Member(at.Node)
		must.Do(piece.Client{RPC: c.RPC}.Delete(ctx, node.Peer(), []piece.Name{piece.NameAt(at)}))
	}
}
