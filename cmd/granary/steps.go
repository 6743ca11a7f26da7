package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"granary/internal/client/hubcall"
	"granary/internal/gateway/steptimes"
)

func init() {
	addCommand(pulling, "steps", "Show where the time of a repository's recent commits went.", &stepsCmd{})
}

type stepsCmd struct {
	Repo string `arg:"" help:"Such as admin/model."`
	repoType
	Revision string `default:"main" placeholder:"REV" help:"The branch or tag whose commits and followers count (default: main)."`
	JSON     bool   `help:"Print JSON."`
}

func (c *stepsCmd) Run(ctx context.Context) error {
	hub, err := c.hubOf(c.Repo)
	if err != nil {
		return err
	}
	var steps steptimes.Steps
	err = hub.Steps(ctx, c.Revision, &steps)
	return report{JSON: c.JSON}.print(steps, err, func(t *table) { printSteps(t, steps) })
}

// hubOf returns a client for a repository whose name must have its owner.
func (r repoType) hubOf(repo string) (*hubcall.Client, error) {
	kind, name := r.split(repo)
	hub, _, err := hubcall.FromEnvironment(string(kind), name)
	if err != nil {
		return nil, err
	} else if err := hub.CheckName(); err != nil {
		return nil, err
	} else if !strings.Contains(name, "/") {
		return nil, fmt.Errorf("%q has no owner: write the name in full, as in admin/model", name)
	}
	return hub, nil
}

func printSteps(t *table, all steptimes.Steps) {
	t.row("Seconds from the start of each push. A dash is a figure that is not known.")
	heads := []any{"COMMIT", "TITLE", "WHEN", "STORED", "COMMITTED", "HALF", "90%", "ALL", "FOLLOWERS", "SLOWEST RANK", "SERVER"}
	hasStagers := slices.ContainsFunc(all.Steps, func(s steptimes.Step) bool { return s.SlowestStager != nil })
	if hasStagers {
		heads = append(heads, "STAGER")
	}
	t.row(append(heads, "NOTES")...)
	for _, s := range all.Steps {
		cells, followers := []any{fmt.Sprintf("%.7s", s.Commit), fmt.Sprintf("%.24s", s.Title), when(s.Time)}, "-"
		for _, stage := range s.Seconds.Stages() {
			cells = append(cells, stage)
		}
		if s.Followers > 0 {
			followers = fmt.Sprint(s.Reached, " of ", s.Followers)
		}
		cells = append(cells, followers, s.SlowestRank, s.SlowestServer)
		if hasStagers {
			cells = append(cells, s.SlowestStager)
		}
		t.row(append(cells, strings.Trim(fmt.Sprint(all.Marks(s)), "[]"))...)
	}
	for i, note := range all.Notes() {
		t.row(fmt.Sprintf("%d. %s", i+1, note))
	}
	if all.Partial {
		t.row(steptimes.PartialNote)
	}
}
