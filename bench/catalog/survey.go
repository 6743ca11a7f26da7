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
)

// surveyCmd does alone what the leader does in each cleanup pass.
type surveyCmd struct{ shape }

func (c *surveyCmd) Run(ctx context.Context) error {
	db, err := pebble.Open(filepath.Join(c.Dir, "seed", "db"), &pebble.Options{ReadOnly: true, CacheSize: 256 << 20, Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		return err
	}
	defer db.Close()
	start, v := time.Now(), catalog.NewView(db)
	plan, err := compaction.Survey(ctx, v, start, time.Hour)
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	fmt.Printf("bundles=%d partly_dead=%d took_s=%.1f cpu_s=%.1f peak_memory_gb=%.2f\n", v.Meta().Bundles, len(plan.Retire),
		time.Since(start).Seconds(), time.Duration(used.Utime.Nano()+used.Stime.Nano()).Seconds(), float64(used.Maxrss)/1e6)
	return err
}
