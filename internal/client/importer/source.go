package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog/repos/refnames"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/client/hubcall"
)

// description is what a hub says of a revision.
type description struct {
	SHA          string
	LastModified time.Time
	Private      bool
	Gated        any // false, or how access is granted
}

func describe(ctx context.Context, hub *hubcall.Client, revision string) (d description, _ error) {
	if err := hub.Call(ctx, hubcall.Brief, hub.HubPath("/revision/"+url.PathEscape(revision)), nil, hubcall.Decode(&d)); err != nil {
		return d, err
	}
	if !hubcall.IsHex(d.SHA, 40) {
		return d, fmt.Errorf("it gives no commit id for %q", revision)
	}
	return d, nil
}

// selection is what to copy, by the source's commit ids.
type selection struct {
	refs
	commits []string // the oldest first, and main's last
	private bool
}

func (j *Job) survey(ctx context.Context) (selection, error) {
	main, err := describe(ctx, j.From, "main")
	out := selection{refs: refs{map[string]string{"main": main.SHA}, map[string]string{}}, private: main.Private || main.Gated != nil && main.Gated != false}
	var all refs
	if err == nil && (j.Tags || slices.ContainsFunc(j.Revisions, func(rev string) bool { return !hubcall.IsHex(rev, 40) })) {
		all, err = listRefs(ctx, j.From)
	}
	if err != nil {
		return out, err
	}
	wanted := slices.Clone(j.Revisions)
	for name := range all.tags {
		// A source that has itself imported the repository answers for the first source's ids too.
		if first, imported := strings.CutPrefix(name, revisions.ImportedTag("")); j.Tags && imported {
			wanted = append(wanted, first)
		} else if j.Tags {
			wanted = append(wanted, name)
		}
	}
	made := map[string]time.Time{}
	for _, rev := range wanted {
		// A hub may list an annotated tag by the id of its annotation, so each is resolved.
		d, err := describe(ctx, j.From, rev)
		if err != nil {
			return out, err
		}
		tag, branch := strings.TrimPrefix(rev, refnames.TagPrefix), strings.TrimPrefix(rev, refnames.BranchPrefix)
		made[d.SHA] = d.LastModified
		if all.tags[tag] != "" {
			out.tags[tag] = d.SHA
		} else if all.branches[branch] != "" && branch != "main" && branch != workBranch {
			out.branches[branch] = d.SHA
		}
	}
	delete(made, main.SHA)
	out.commits = slices.Sorted(maps.Keys(made))
	slices.SortStableFunc(out.commits, func(a, b string) int { return made[a].Compare(made[b]) })
	out.commits = append(out.commits, main.SHA)
	return out, nil
}

// ReposOf lists the names of an owner's repositories of the client's type, without the owner's.
func ReposOf(ctx context.Context, hub *hubcall.Client, owner string) (names []string, _ error) {
	err := hub.Pages(ctx, "/api/"+hub.Type+"s", url.Values{"author": {owner}}, func(body []byte) error {
		var page []struct{ ID string }
		err := json.Unmarshal(body, &page)
		for _, repo := range page {
			if its, name, _ := strings.Cut(repo.ID, "/"); strings.EqualFold(its, owner) {
				names = append(names, name)
			}
		}
		return err
	})
	slices.Sort(names)
	return slices.Compact(names), err
}
