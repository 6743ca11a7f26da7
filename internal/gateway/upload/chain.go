package upload

import (
	"context"
	"io"
	"os"
	"strconv"

	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// chainLen is how many of the three copies travel in one chain. The others go straight from the gateway.
var chainLen, _ = strconv.Atoi(os.Getenv("GRANARY_TRIAL_CHAIN"))

// chain sends a bundle to one stager, which passes it on. This trial has no spares, so it shows a chain at its best.
func (w *Writer) chain(ctx context.Context, put piece.Put, in *incoming) ([]storage.Receipt, error) {
	stagers := w.stagers.ranked(put.Name.Gen)
	if len(stagers) < storage.Copies {
		return nil, errNoRoom
	}
	stagers = stagers[:storage.Copies]
	receipts, ended := make([]storage.Receipt, storage.Copies), make(chan error, storage.Copies)
	for i, m := range stagers {
		receipts[i] = storage.Receipt{Node: m.ID, Index: storage.CopyIndex}
		w.stagers.load(m.ID, put.Len)
		defer w.stagers.load(m.ID, -put.Len)
	}
	heads := storage.Copies - chainLen + 1
	for i := range heads {
		go func() {
			put := put
			if i == heads-1 {
				for _, m := range stagers[heads:] {
					put.Then = append(put.Then, m.ID)
				}
			}
			receipt, err := w.store.Put(ctx, stagers[i].Peer(), put, func(to io.Writer) error { return in.copyTo(ctx, to) }, nil)
			if err == nil && len(receipt.Then) != len(put.Then) {
				err = errSpoilt
			} else if err == nil {
				for k, boot := range append([]uint64{receipt.Boot}, receipt.Then...) {
					receipts[i+k].BootID = boot
				}
			}
			ended <- err
		}()
	}
	var failure error
	for range heads {
		if err := <-ended; err != nil {
			failure = err
		}
	}
	if failure != nil {
		return nil, failure
	}
	return receipts, in.checkAgain()
}
