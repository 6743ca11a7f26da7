package repowrite

// This file reads the parts of a step of `granary push`, and commits them.

import (
	"cmp"
	"io"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/parts"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// AtStart returns the commit that a step builds on, and a writer at its ref. That is main if the step is to make its branch.
func (w Writer) AtStart() (Writer, revisions.Commit, error) { return w.atStart(api.Fresh) }

// headReader is api.Fresh, which knows the head as of the request's arrival, or api.Read.
type headReader func(api.Lookup, catalog.Query[revisions.Commit]) (revisions.Commit, error)

func (w Writer) atStart(read headReader) (Writer, revisions.Commit, error) {
	head, err := read(w.Lookup, committing.MayCommit{User: w.User, Repo: w.Repo, Rev: w.Rev})
	if catalog.CodeOf(err) == trees.RevisionNotFound {
		w.Rev = "main"
		head, err = read(w.Lookup, committing.MayCommit{User: w.User, Repo: w.Repo, Rev: w.Rev})
	}
	return w, head, err
}

// ReadPart is ReadCommit for one of so many parts. They share the room that one commit has for tiny files.
func (w Writer) ReadPart(kind repos.RepoType, head revisions.Commit, of int, body io.Reader) (parts.Contents, error) {
	cmd, err := w.ReadCommit(kind, head, false, body)
	if err != nil {
		return parts.Contents{}, err
	}
	var excess []*trees.Change
	var batch [][]byte
	room := parts.InlineShare(of)
	for i, c := range cmd.Changes {
		if c.Path == trees.AttributesPath {
			continue
		} else if len(c.Content) <= room {
			room -= len(c.Content)
		} else {
			excess, batch = append(excess, &cmd.Changes[i]), append(batch, c.Content)
		}
	}
	if len(batch) > 0 {
		if err := memory.Use(w.Request.Context(), ingest.PutMemory(int64(len(batch))*trees.MaxInline)); err != nil {
			return parts.Contents{}, err
		}
		stored, err := w.Store.PutBytes(w.Request.Context(), w.Target(), batch...)
		if err != nil {
			return parts.Contents{}, err
		}
		for i, c := range excess {
			*c = trees.Change{Path: c.Path, Kind: trees.Stored, Oid: gitobj.BlobOid(c.Content), SHA256: stored[i].SHA256}
		}
	}
	return parts.Contents{Summary: cmd.Summary, Description: cmd.Description, Changes: cmd.Changes, Card: cmd.Card, CardData: cmd.CardData}, nil
}

// CommitParts gives the last answer to a step's roll call. If the commit is refused for good, so are all the step's senders.
// gap says why the step's weights are no whole checkpoint, if it has weights and they are not.
func (w Writer) CommitParts(last parts.Confirm) (_ parts.State, gap string, _ error) {
	var state parts.State
	step, err := api.Read(w.Lookup, parts.GetJoined{Step: last.Step})
	if err == nil {
		gap = gapOf(step)
		state, err = w.commitJoined(parts.Commit{Confirm: last}, step)
	}
	if err != nil && isFinal(api.Explain(err)) {
		refusal := catalog.Error{Code: cmp.Or(catalog.CodeOf(err), catalog.Invalid), Message: api.Explain(err).Message}
		state, err = api.Do(w.Lookup, parts.Fail{Confirm: last, Refusal: refusal})
	}
	return state, gap, err
}

// isFinal reports whether a refusal is of the step itself, so that neither another try nor another token would help.
func isFinal(refusal *api.Error) bool {
	return refusal.Status < http.StatusInternalServerError &&
		!slices.Contains([]int{http.StatusUnauthorized, http.StatusRequestTimeout, http.StatusTooManyRequests}, refusal.Status)
}

func gapOf(step parts.Joined) string {
	files := map[string]checkpoint.Finding{}
	for _, c := range step.Changes {
		files[c.Path] = checkpoint.Finding{Shards: step.Indexes[c.Path]}
	}
	gap, _ := checkpoint.FirstGap(checkpoint.Check(files))
	return gap.Text
}

func (w Writer) commitJoined(cmd parts.Commit, step parts.Joined) (none parts.State, _ error) {
	if len(step.Changes) > trees.MaxChanges+1 { // .gitattributes does not count, which the command allows for
		return none, api.Invalid("a commit can change at most %d paths, and the step's parts have %d", trees.MaxChanges, len(step.Changes))
	} else if err := memory.Use(w.Request.Context(), changesMemory(len(step.Changes), 0)); err != nil {
		return none, err
	}
	large := sumsOf(step.Changes, isWorthPreparing)
	w.prepared = step.Prepared
	for read := headReader(api.Fresh[revisions.Commit]); ; read = api.Read {
		w, head, err := w.atStart(read)
		if err != nil {
			return none, err
		}
		cmd.StoredAttributes = w.storedAttributes(head)
		if len(step.Delete) > 0 {
			cmd.Parent = head.ID.String()
			if cmd.Deleted, err = w.deletedBy(step, head); err != nil {
				return none, err
			}
		}
		state, err := CommitFiles(w, cmd, sumsOf(step.Changes, isInBundles), large)
		if state.Commit != (gitobj.Oid{}) {
			ingest.Index(w.Cluster, w.Repo, large)
		}
		if catalog.CodeOf(err) != committing.StaleParent {
			return state, err
		}
	}
}

// deletedBy lists the files of head that the step deletes.
func (w Writer) deletedBy(step parts.Joined, head revisions.Commit) (deleted []string, _ error) {
	present, err := w.AllFiles(head, reporead.PathOnlyMemory)
	if err != nil {
		return nil, err
	}
	deletes := step.Deletes()
	for e := range present {
		if err := w.Request.Context().Err(); err != nil {
			return nil, err
		} else if !deletes(e.Name) {
			continue
		}
		deleted = append(deleted, e.Name)
		if len(deleted) > trees.MaxChanges {
			break // the command refuses so many
		}
	}
	return deleted, nil
}
