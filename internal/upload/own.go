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

// OpenOwn opens a generation for StageOwn, which can be done before its bytes are known. One that is not staged must be given to Abandon.
func (w *Writer) OpenOwn(ctx context.Context) (gen uint64, _ error) {
	open, err := remote.Do(ctx, w.cluster, storage.OpenUpload{Owner: w.cluster.Self().ID})
	return open.Gen, err
}

// Abandon closes a generation that OpenOwn has opened.
func (w *Writer) Abandon(gen uint64) { w.abandon(storage.Outcome{Attempt: gen, Gen: gen}) }

// StageOwn writes three copies of a bundle that this node has made, as the open generation gen, and calls record. It makes one
// attempt, and deletes the copies if that fails. It takes none of the Writer's memory.
//
// A pack counts as small whatever its length, since a step waits for it. One of its copies stays on this node, which needs it
// for the next step. Any other bundle is treated like an upload.
func (w *Writer) StageOwn(ctx context.Context, flow Flow, gen uint64, hash xet.Hash, body []byte, table bundle.Table, record Recorder) (err error) {
	ref, o := table.Ref(gen, hash), storage.Outcome{Attempt: gen, Gen: gen}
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
