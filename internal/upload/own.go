package upload

import (
	"context"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Recorder has the catalog record a staged generation, and returns the pieces that this has condemned.
type Recorder func(bundle.Ref, []storage.Receipt) (condemned []storage.Location, _ error)

// StageOwn writes three copies of a bundle that this node has made, as a new generation, and calls record. It makes one
// attempt, and deletes the copies if that fails. It takes none of the Writer's memory.
//
// A pack counts as small whatever its length, since a step waits for it. Any other bundle is treated like an upload.
func (w *Writer) StageOwn(ctx context.Context, flow Flow, hash xet.Hash, body []byte, table bundle.Table, record Recorder) error {
	open, err := remote.Do(ctx, w.cluster, storage.OpenUpload{Hash: hash, Owner: w.cluster.Self().ID})
	if err != nil {
		return err
	}
	ref, o := table.Ref(open.Gen, hash), storage.Outcome{Attempt: open.Gen, Gen: open.Gen}
	var condemned []storage.Location
	in := alreadyChecked(body, table)
	in.isPack = w.ForPacks
	if o.Receipts, err = w.stage(ctx, flow, o, in); err == nil {
		_, err = bundle.ParseTable(ref, table) // a bit may have flipped in the table while it was sent
	}
	if err == nil {
		condemned, err = record(ref, o.Receipts)
	}
	if err != nil {
		go w.abandon(o)
		return err
	}
	go w.delete(condemned)
	return nil
}
