package ingest

import (
	"context"

	"golang.org/x/sync/semaphore"

	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// HashStart has the start of a file hashed while `granary push` is still sending the rest. The manifest's check goes on from
// there, if the file does start so. It works in the background and reports nothing, so the sender learns nothing of the bundles.
func (s *Store) HashStart(to upload.Target, start xet.File) {
	if s.isAllPatches(to, start) {
		return
	}
	s.hasher.HashAhead(to, func(ctx context.Context) ([]hashrelay.Leg, error) {
		if err := memory.Use(ctx, memoryPerTerm*int64(len(start.Terms))); err != nil {
			return nil, err
		}
		bundles, err := s.lookUp(ctx, []xet.File{start})
		if err != nil {
			return nil, err
		}
		tables := fileread.TablesMemory(refsOf(bundles))
		if err := memory.Use(ctx, tables); err != nil {
			return nil, err
		}
		defer memory.Trim(ctx)
		defer memory.Done(ctx, tables)
		plan := hashrelay.NewPlan(to.Repo)
		_, err = s.checkFile(ctx, start, bundles, semaphore.NewWeighted(fileread.MostTablesMemory), plan)
		return plan.Legs(), err
	})
}
