package main

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/files"
)

// deadChunksCmd times, without any control node, the two searches for dead chunks that the leader makes: for a dry run
// on one repository, and in each cleanup pass.
type deadChunksCmd struct{ shape }

func (c *deadChunksCmd) Run(ctx context.Context) error {
	db, err := openCatalog(filepath.Join(c.Dir, "seed"))
	if err != nil {
		return err
	}
	defer db.Close()
	start, v := time.Now(), catalog.NewView(db)
	var going []compaction.File
	for repo, f := range files.ListCommitted(v, 100, 0, catalog.SHA256{}) {
		going = append(going, compaction.File{Repo: repo, SHA256: f.SHA256})
	}
	freed := must(compaction.FreeableFiles(ctx, v, going, func(catalog.RepoID) bool { return false }))
	dryRun, _ := usage()
	fmt.Printf("dry_run: freed_gb=%.1f took_s=%.1f cpu_s=%.1f\n", float64(freed)/1e9, time.Since(start).Seconds(), dryRun)

	start = time.Now()
	plan, err := compaction.MakePlan(ctx, v, start, time.Hour)
	cpu, peak := usage()
	fmt.Printf("survey: bundles=%d partly_dead=%d took_s=%.1f cpu_s=%.1f peak_memory_gb=%.2f\n", v.Meta().Bundles, len(plan.Retire),
		time.Since(start).Seconds(), cpu-dryRun, peak)
	return err
}

// openCatalog opens a stopped node's folder for reading.
func openCatalog(dir string) (*pebble.DB, error) {
	return pebble.Open(filepath.Join(dir, "db"), &pebble.Options{ReadOnly: true, CacheSize: 256 << 20, Logger: quiet{pebble.DefaultLogger}})
}

func usage() (cpuSeconds, peakGB float64) {
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds(), float64(used.Maxrss) / 1e6
}
