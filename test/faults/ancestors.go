package faults

import (
	"context"
	"net/http"

	"granary/internal/client/stockmimic"
)

// listAncestors pushes through each gateway, and then lists every commit of the branch for Check to judge.
// A commit that is made in steps is half visible at the head only for a moment, which a reader
// meets by luck. In the history the half stays for good.
func (r *run) listAncestors(ctx context.Context) error {
	u := r.workload.newUser(ancestorStream)
	repo := u.repo(u.User, "ancestors")
	c := u.client(0, repo)
	if err := u.History.create(ctx, c, repo).failure(); err != nil {
		return err
	}
	for i := range u.Endpoints {
		if err := u.pushModel(ctx, u.client(i, repo), mainOf(repo)).failure(); err != nil {
			return err
		}
	}
	commits, err := commitsOf(ctx, c, repo)
	if err != nil {
		return err
	}
	for _, commit := range commits {
		if err := u.History.pull(ctx, c, mainOf(repo), commit.ID, false, nil).failure(); err != nil {
			return err
		}
	}
	return nil
}

// commitsOf returns the first page of main's history.
func commitsOf(ctx context.Context, c *stockmimic.Client, repo string) (commits []struct{ ID string }, _ error) {
	err := c.Do(ctx, c.API("commits", http.MethodGet, "/api/models/"+repo+"/commits/main", nil), stockmimic.JSON(&commits))
	return commits, err
}
