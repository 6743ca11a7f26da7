package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/gateway/api"
	"granary/internal/gateway/filediff"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/tensordiff"
)

// Limits of the changes that one page shows.
const (
	maxChangesShown = 500
	maxFileLines    = 5000
	maxPageLines    = 20_000
	maxTensorsShown = 1000
	tensorsWithin   = 10 * time.Second
)

var diffLimits = fmt.Sprintf("A page compares %d files of up to %s and %s lines each, within %s of text and %s of differences.",
	filediff.MaxComparedFiles, humanize.IBytes(filediff.MaxComparedFile), humanize.Comma(filediff.MaxComparedLines),
	humanize.IBytes(filediff.MaxComparedText), humanize.IBytes(filediff.MaxHunkText))

type diffLine struct{ Class, Text string }

// fileChange is one file on the page of a commit or a pull request.
type fileChange struct {
	trees.Difference
	Lines []diffLine
	Note  string // why some or all of the changed lines are not shown
}

// changes compares the files, and adds to data what the template "changes" shows.
func (p *webPage) changes(data fields, changes []trees.Difference) error {
	byTensor, err := p.tensorChanges(data, changes)
	if err != nil {
		return err
	}
	shown := make([]fileChange, min(len(changes), maxChangesShown))
	var regular []trees.Difference
	var places []*fileChange
	for i := range shown {
		shown[i].Difference = changes[i]
		if valid, isWeights := byTensor[changes[i].Path]; valid {
			continue
		} else if isWeights {
			shown[i].Note = "A version of this file is not valid safetensors, and may be cut short. Its tensors are not compared."
		} else if checkpoint.IsSafetensors(changes[i].Path) {
			shown[i].Note = "Its tensors are not compared."
		} else if changes[i].Old.Kind != trees.Large && changes[i].New.Kind != trees.Large {
			regular, places = append(regular, changes[i]), append(places, &shown[i])
		} else if max(changes[i].Old.Size, changes[i].New.Size) > filediff.MaxComparedFile {
			shown[i].Note = "Files of more than " + humanize.IBytes(filediff.MaxComparedFile) + " are not compared."
		} else {
			shown[i].Note = "Large (LFS) files are not compared."
		}
	}
	compared, err := filediff.Compare(p.reader(), regular)
	room := maxPageLines
	for i, c := range compared {
		f := places[i]
		f.Lines = diffLines(c.Hunks, min(maxFileLines, room))
		room -= len(f.Lines)
		switch more := strings.Count(c.Hunks, "\n") - len(f.Lines); {
		case c.Binary:
			f.Note = "Binary files are not compared."
		case c.TooLarge:
			f.Note = "Not compared. " + diffLimits
		case more > 0:
			f.Note = fmt.Sprintf("%s more lines are not shown. A page shows %s for a file, and %s in all.",
				humanize.Comma(int64(more)), humanize.Comma(maxFileLines), humanize.Comma(maxPageLines))
		}
	}
	data["Changes"], data["MoreChanges"] = shown, len(changes) > len(shown)
	return err
}

// tensorChanges adds to data what the template "tensors" shows, and says of each file of weights whether that covers it. The rest of the page
// does not depend on the weights being there, or on the hosts.
func (p *webPage) tensorChanges(data fields, changes []trees.Difference) (compared map[string]bool, _ error) {
	if !slices.ContainsFunc(changes, func(d trees.Difference) bool { return checkpoint.IsSafetensors(d.Path) }) {
		return compared, nil
	}
	ctx, cancel := context.WithTimeout(p.Request.Context(), tensorsWithin)
	defer cancel()
	repo := p.reader()
	repo.Request = repo.Request.WithContext(ctx)
	viewer := api.Viewer{Admission: api.NewAdmission(p.Request, p.Caller, p.Repo), Operator: p.Caller.Operator}
	tensors, compared, err := p.tensors.Compare(repo, viewer, changes)
	switch {
	case errors.Is(err, memory.ErrBusy):
		return nil, err
	case err != nil && ctx.Err() != nil:
		data["NoTensors"] = "Their lists took too long to read. What was read is cached, so load this page again."
	case err != nil:
		data["NoTensors"] = p.explain(err).Message
	}
	var counts []string
	listed := 0
	for _, verdict := range tensordiff.Verdicts {
		n := 0
		for _, t := range tensors {
			if t.Verdict == verdict {
				n++
			}
		}
		if n > 0 {
			counts = append(counts, fmt.Sprint(humanize.Comma(int64(n)), " ", verdict))
		}
		if verdict != tensordiff.Unchanged {
			listed += n
		}
	}
	from, _ := strconv.ParseUint(p.Request.URL.Query().Get("tensor"), 10, 24)
	to := min(int(from)+maxTensorsShown, listed)
	data["TensorCounts"], data["Tensors"], data["MoreTensors"] = strings.Join(counts, ", "), tensors[min(int(from), to):to], older(to, listed)
	return compared, nil
}

// compare shows the changes between the two revisions that its form names.
func (p *webPage) compare() error {
	p.Tab = "compare"
	query := p.Request.URL.Query()
	base, head := strings.TrimSpace(query.Get("base")), cmp.Or(strings.TrimSpace(query.Get("head")), p.Rev)
	data := fields{"Base": base, "Head": head}
	show := p.showing("compare", "Compare")
	if base == "" {
		return show(http.StatusOK, data)
	}
	from, badBase := api.Fresh(p.Lookup, revisions.Resolve{Repo: p.Repo.ID, Rev: base})
	to, badHead := api.Fresh(p.Lookup, revisions.Resolve{Repo: p.Repo.ID, Rev: head})
	if err := cmp.Or(badBase, badHead); err != nil {
		return p.refuse(err, show, data)
	}
	changes, err := api.Forever(p.Lookup, browsing.Compare{Repo: p.Repo.ID, From: from.ID, To: to.ID})
	if err != nil {
		return p.refuse(err, show, data)
	} else if err := p.changes(data, changes); err != nil {
		return err
	}
	data["Commits"] = []revisions.Commit{from, to}
	return show(http.StatusOK, data)
}

var lineClasses = map[byte]string{'@': "hunk", '\\': "hunk", '+': "add", '-': "del"}

func diffLines(hunks string, most int) (out []diffLine) {
	for line := range strings.Lines(hunks) {
		if len(out) == most {
			break
		}
		out = append(out, diffLine{lineClasses[line[0]], line})
	}
	return out
}
