package cleanup

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trash"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
)

// Releaser returns a step that drops the references of whatever has been deleted since its last call, so that a later
// pass can find the data unused. The step does nothing unless catalog.Versions.Names has changed, as it does with each
// deletion, or a purge's gateway may have left it half done.
func Releaser(t *tenure.Tenure) func() error {
	var done uint64
	return func() error {
		var names uint64
		var idle bool
		err := t.Read(func(v *catalog.View) {
			names = v.Meta().Names
			_, idle = trash.IdlePurge(v, clock.Now())
		})
		if err != nil || names == done && !idle {
			return err
		}
		if err := release(t.Context(), t.Cluster); err != nil {
			return err
		}
		done = names
		return nil
	}
}

// release drops all references that wait to be dropped, in as many commands as that takes.
func release(ctx context.Context, cluster *remote.Client) (err error) {
	for more := true; more && err == nil; {
		more, err = remote.Do(ctx, cluster, lifecycle.Release{})
	}
	return err
}

// letGoOfTags releases the commits of the tags that were deleted a grace ago, and have not been made again.
func letGoOfTags(ctx context.Context, cluster *remote.Client, grace time.Duration) (err error) {
	for more := true; more && err == nil; {
		more, err = remote.Do(ctx, cluster, trash.LetGoOfTags{Age: grace})
	}
	return err
}

// endOldHolds gives up the files that buckets have held for long enough. For an owner who still has too many, it halves that
// time until the rest fit.
func endOldHolds(ctx context.Context, cluster *remote.Client, grace time.Duration) error {
	age := min(grace, buckets.HoldFor)
	err := endHolds(ctx, cluster, buckets.EndOldHolds{Age: age})
	for err == nil && age > 0 {
		var crowded []catalog.RepoID
		if crowded, err = remote.Read(ctx, cluster, buckets.HoldingTooMuch{}); len(crowded) == 0 {
			break
		}
		age = (age / 2).Truncate(time.Millisecond)
		for i := 0; i < len(crowded) && err == nil; i++ {
			err = endHolds(ctx, cluster, buckets.EndOldHolds{Age: age, In: crowded[i]})
		}
	}
	return err
}

func endHolds(ctx context.Context, cluster *remote.Client, step buckets.EndOldHolds) (err error) {
	for more := true; more; more = err == nil && len(step.From) > 0 {
		step.From, err = remote.Do(ctx, cluster, step)
	}
	return err
}
