package pullapi

// This file chooses a file's plan. A server that has missed some steps gets the trainer's patch for each, and applies them in turn.

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/gateway/api"
)

// plan returns the wire form of a file's plan. from names the held files. It prefers the trainer's patches to one that the hub must
// code, which costs it many times as much.
func (c *call) plan(ctx context.Context, how planning, target namedFile, held *heldFiles, from string) ([]byte, error) {
	if how.steps > 1 && len(held.all) > 0 {
		versions, err := c.Cluster.Versions(ctx)
		if err != nil {
			return nil, err
		}
		// A chain names files whose access this request has not checked, so it is kept only until some file is removed.
		wire, err := c.cachedPlan(ctx, target, how, fmt.Sprint("chain ", from, " ", versions.Data), func(ctx context.Context) (pullpatch.Plan, error) {
			return c.chain(ctx, how, target.Located, held)
		})
		if err != nil || !bytes.Equal(wire, pullpatch.Plan{}.MarshalWithEarlier()) {
			return wire, err
		}
	}
	return c.cachedPlan(ctx, target, how, from, func(ctx context.Context) (pullpatch.Plan, error) {
		plan, _, err := c.patches.planAsPushed(ctx, how, target.Located, func(base string) int64 { return held.sizes[base] })
		if err != nil || len(plan.Ends) > 0 {
			return plan, err
		}
		return c.patches.planFile(ctx, target, held)
	})
}

// chain walks back from a file by the bases that its pushed blocks name, until it comes to held files. It passes only through
// versions that the repository has, which the caller may therefore read. It returns an empty plan if there is no such way, or if
// the patches together have more than half of the file's bytes.
func (c *call) chain(ctx context.Context, how planning, version files.Located, held *heldFiles) (none pullpatch.Plan, _ error) {
	inRepo := c.filesInRepo(ctx)
	sizeOf := func(base string) int64 {
		if size, isHeld := held.sizes[base]; isHeld {
			return size
		}
		return inRepo(base).Size
	}
	var steps []pullpatch.Step // the newest first
	for shares := 0.0; len(steps) < how.steps; {
		plan, share, err := c.patches.planAsPushed(ctx, how, version, sizeOf)
		shares += share
		if err != nil || len(plan.Ends) == 0 || 2*shares > 1 {
			return none, err
		}
		steps = append(steps, pullpatch.Step{SHA256: version.SHA256.String(), Plan: plan})
		bases := patch.Request(plan.Segments).Bases()
		if !slices.ContainsFunc(bases, func(base string) bool { return held.sizes[base] == 0 }) {
			plan = steps[0].Plan
			plan.Earlier = steps[1:]
			slices.Reverse(plan.Earlier)
			return plan, nil
		}
		moves := func(s patch.Segment) bool { return s.Base != "" && s.BaseOffset != s.Offset }
		if len(bases) > 1 || sizeOf(bases[0]) != version.Size || slices.ContainsFunc(plan.Segments, moves) {
			break
		}
		version = inRepo(bases[0])
	}
	return none, nil
}

// filesInRepo returns a function that finds a file of the repository by its SHA-256, or else gives an empty one.
func (c *call) filesInRepo(ctx context.Context) func(string) files.Located {
	found, lookup := map[string]files.Located{}, c.Lookup
	lookup.Request = c.Request.WithContext(ctx) // Other requests share the plan, so this one's end must not spoil it.
	return func(name string) files.Located {
		if _, known := found[name]; !known {
			sum, _ := api.ParseSHA256(name)
			found[name], _ = api.Stable(lookup, files.GetFile{Repo: c.repo.ID, SHA256: sum})
		}
		return found[name]
	}
}
