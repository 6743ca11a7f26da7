package importer

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"granary/internal/catalog/repos/refnames"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/client/hubcall"
)

// refs holds commit ids by name.
type refs struct{ branches, tags map[string]string }

func listRefs(ctx context.Context, hub *hubcall.Client) (refs, error) {
	var listed struct {
		Branches, Tags []struct{ Name, TargetCommit string }
	}
	err := hub.Call(ctx, hubcall.Long, hub.HubPath("/refs"), nil, hubcall.Decode(&listed))
	out := refs{map[string]string{}, map[string]string{}}
	for _, b := range listed.Branches {
		out.branches[b.Name] = b.TargetCommit
	}
	for _, t := range listed.Tags {
		out.tags[t.Name] = t.TargetCommit
	}
	return out, err
}

// change sends a request about the repository whose answer does not matter.
func change(ctx context.Context, hub *hubcall.Client, method, path string, body any) error {
	return hub.Send(ctx, hubcall.Long, hubcall.WithJSON(method, hub.HubPath(path), body), nil)
}

// tag creates a tag. If it exists and has other files, tag leaves it and fails.
func (j *Job) tag(ctx context.Context, name, commit string, have refs) error {
	if have.tags[name] == "" {
		err := change(ctx, j.To, http.MethodPost, "/tag/"+commit, map[string]string{"tag": name})
		have.tags[name] = commit
		if hubcall.Status(err) == http.StatusConflict { // an earlier try may have made it
			have.tags[name], err = j.To.Commit(ctx, refnames.TagPrefix+name)
		}
		if err != nil {
			return fmt.Errorf("tag %q: %w", name, err)
		}
	}
	if have.tags[name] == commit {
		return nil
	}
	// A commit whose imported/ tag was deleted has been copied again, and has a new id here.
	present, err := j.To.List(ctx, have.tags[name])
	if err != nil {
		return err
	}
	wanted, err := j.To.List(ctx, commit)
	if err == nil && len(differences(present, wanted)) > 0 {
		return fmt.Errorf("tag %q names another commit here, and was left so: delete it to import it", name)
	}
	return err
}

// setBranch puts a branch at a commit, if it is still at expected. If that is empty, the branch must not exist.
func (j *Job) setBranch(ctx context.Context, name, expected, commit string) error {
	request := object{"startingPoint": commit, "overwrite": expected != "", "expectedCommit": expected}
	err := change(ctx, j.To, http.MethodPost, "/branch/"+url.PathEscape(name), request)
	if status := hubcall.Status(err); status != http.StatusConflict && status != http.StatusPreconditionFailed {
		return err
	}
	head, err := j.To.Commit(ctx, refnames.BranchPrefix+name)
	if err != nil || head == commit { // an earlier try may have moved it
		return err
	}
	return leftAlone(name, commit)
}

func leftAlone(branch, commit string) error {
	return fmt.Errorf("branch %q has commits of its own here, and was left so: the source's files are at commit %s", branch, commit)
}

func (j *Job) isImportSummary(summary string) bool {
	source, ok := strings.CutPrefix(summary, j.summaryStart())
	return ok && revisions.IsCommitID(source)
}

// moveBranch moves only a branch that has never had files, or is where an import put it.
func (j *Job) moveBranch(ctx context.Context, name, commit string, have refs) error {
	head, err := j.To.Commit(ctx, refnames.BranchPrefix+name) // the copying may have taken hours
	if hubcall.Status(err) == http.StatusNotFound {
		return j.setBranch(ctx, name, "", commit)
	} else if err != nil || head == commit {
		return err
	}
	for tag, imported := range have.tags {
		if imported == head && strings.HasPrefix(tag, revisions.ImportedTag("")) {
			return j.setBranch(ctx, name, head, commit)
		}
	}
	files, err := j.To.List(ctx, head)
	if err != nil {
		return err
	}
	var history []struct{ Title string }
	if err := j.To.Call(ctx, hubcall.Long, j.To.HubPath("/commits/"+head+"?limit=2"), nil, hubcall.Decode(&history)); err != nil {
		return err
	}
	if len(history) > 0 && j.isImportSummary(history[0].Title) { // its imported/ tag has been deleted
		return j.setBranch(ctx, name, head, commit)
	}
	if len(history) > 1 || slices.ContainsFunc(files, func(e hubcall.Entry) bool { return e.Path != ".gitattributes" }) {
		return leftAlone(name, commit)
	}
	return j.setBranch(ctx, name, head, commit)
}
