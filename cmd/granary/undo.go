package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "undelete", "Bring back a repository that was deleted within --gc-grace.", &undeleteCmd{})
	addCommand(operating, "undo", "Undo a deletion, a move, a squash or a purge, within --gc-grace.", &struct {
		List  undoList  `cmd:"" help:"List what you can undo, the oldest first."`
		Apply undoApply `cmd:"" default:"withargs" help:"Undo one change. 'granary undo ID' does the same."`
	}{})
	addCommand(operating, "protect", "Protect tags and branches against deletion, moving, squashing and purging.", &struct {
		Add    protectAdd    `cmd:"" help:"Protect those whose names match a pattern."`
		Remove protectRemove `cmd:"" help:"Lift a protection."`
		List   protectList   `cmd:"" help:"List the patterns in force."`
	}{})
}

// listUndoable gives the newest change first.
func listUndoable(ctx context.Context, c admincall.Client, kind repos.RepoType, name string) ([]trash.Undoable, error) {
	for all, filter := []trash.Undoable{}, (admin.UndoFilter{Type: kind, Repo: name}); ; {
		page, err := admincall.Call(ctx, c, admin.ListUndoableRoute, filter)
		all, filter.Before = append(all, page.Changes...), page.Next
		if page.Next == 0 {
			return all, err
		}
	}
}

func undo(ctx context.Context, c admincall.Client, what admin.Undo) error {
	stop := waiting(func() string { return "Undoing" })
	result, err := admincall.Call(ctx, c, admin.UndoRoute, what)
	stop()
	return confirm(err, "Undone: %s.", printable(result))
}

type undeleteCmd struct {
	admincall.Client
	repoType
	Repo string `arg:"" help:"Its name when it was deleted. If several had it, this is the last one deleted; 'undo' reaches the others."`
	As   string `placeholder:"OWNER/NAME" help:"Another name under the same owner, for when its own is in use."`
}

func (c *undeleteCmd) Run(ctx context.Context) error {
	kind, name := c.split(c.Repo)
	all, err := listUndoable(ctx, c.Client, kind, name)
	i := slices.IndexFunc(all, func(u trash.Undoable) bool { return u.Action == "repo.delete" })
	if err != nil || i < 0 {
		return cmp.Or(err, fmt.Errorf("no %s named %s can be brought back: %w", kind, name, undoing.ErrNotUndoable))
	}
	_, as := c.split(c.As)
	return undo(ctx, c.Client, admin.Undo{ID: all[i].ID, As: as})
}

type undoList struct {
	report
	repoType
	Repo string `arg:"" optional:"" help:"Only this repository, and deleted ones that had its name."`
}

func (c *undoList) Run(ctx context.Context) error {
	kind, name := c.split(c.Repo)
	all, err := listUndoable(ctx, c.Client, kind, name)
	slices.Reverse(all)
	return c.print(all, err, func(t *table) {
		t.row("ID", "TIME", "USER", "ACTION", "REPOSITORY", "DETAIL")
		for _, u := range all {
			t.row(u.ID, u.Time.Local().Format(time.DateTime), cmp.Or(u.User, "(retention)"), u.Action, repos.Repo{Type: u.RepoType, Name: u.Repo}.DisplayName(), u.Detail)
		}
	})
}

type undoApply struct {
	admincall.Client
	ID    uint64 `arg:"" help:"From 'undo list'."`
	As    string `placeholder:"NAME" help:"Bring the branch, tag or repository back under another name."`
	Force bool   `help:"Move a branch or tag back although it has changed since. That can be undone too."`
}

func (c *undoApply) Run(ctx context.Context) error {
	_, as := repos.SplitPath(c.As)
	return undo(ctx, c.Client, admin.Undo{ID: c.ID, As: as, Force: c.Force})
}

// scope is embedded by commands that apply to a repository or to all of an owner's.
type scope struct {
	repoType
	Name string `arg:"" name:"owner[/name]" help:"A repository, or an organisation or user for all of theirs."`
}

func (s scope) named() admin.Scope {
	if kind, name := s.split(s.Name); strings.Contains(name, "/") {
		return admin.Scope{Type: kind, Repo: name}
	}
	return admin.Scope{Owner: s.Name}
}

type protectAdd struct {
	admincall.Client
	scope
	Tag      string `xor:"kind" required:"" placeholder:"PATTERN" help:"Tags, such as 'v*'. A pattern may have *, ? and [0-9]."`
	Branch   string `xor:"kind" required:"" placeholder:"PATTERN" help:"Branches, such as main. They still take commits, and keep every file of their history."`
	Releases bool   `help:"Let the repository's admins make and move these tags with 'granary release', and nobody in any other way."`
}

func (c *protectAdd) set(ctx context.Context, lift bool) error {
	_, err := admincall.Call(ctx, c.Client, admin.ProtectRoute, admin.Protect{Scope: c.named(), Tag: c.Tag != "", Pattern: cmp.Or(c.Tag, c.Branch), Lift: lift, Releases: c.Releases})
	return err
}

func (c *protectAdd) Run(ctx context.Context) error {
	return confirm(c.set(ctx, false), "Protected %s in %s.", cmp.Or(c.Tag, c.Branch), c.Name)
}

type protectRemove struct{ protectAdd }

func (c *protectRemove) Run(ctx context.Context) error {
	return confirm(c.set(ctx, true), "Removed the pattern %s from %s.", cmp.Or(c.Tag, c.Branch), c.Name)
}

type protectList struct {
	report
	scope
}

func (c *protectList) Run(ctx context.Context) error {
	all, err := admincall.Call(ctx, c.Client, admin.ListProtectionsRoute, c.named())
	return c.print(all, err, func(t *table) {
		t.row("KIND", "PATTERN", "FOR ALL THE OWNER'S", "ADMINS RELEASE")
		for _, p := range all {
			t.row(p.Kind, p.Pattern, yesNo(p.OwnerWide), yesNo(p.Releases))
		}
	})
}
