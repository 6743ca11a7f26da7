package retention

// This file decides whether a save is complete. Each check here can only keep a save from counting, and so keep more.

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
)

// objection says why a save does not count.
type objection struct {
	text     string
	inPieces bool
}

// flawed is a save whose files are damaged, as long as no large file has been written twice since it began.
type flawed struct {
	depth int
	text  string
}

// objectTo returns nil if an upload is complete. sent has its files, with the shards that it has sent unchanged.
func (w *lastWalk) objectTo(u *upload, sent, otherPieces []version) *objection {
	piece := w.mayBeFirstPiece(u, otherPieces)
	if u.first.rewrites >= w.flawed.depth {
		set(&w.trail, &w.flawed, flawed{})
	}
	// What follows a damaged save may be the rest of its checkpoint.
	before, gap := w.flawed.text, w.gapOf(u.last.root, sent)
	if text := cmp.Or(gap, shrunk(u.files)); text != "" && gap != purged {
		set(&w.trail, &w.flawed, flawed{u.first.depth, text})
	}
	switch {
	case piece != "":
		return inPieces(piece)
	case u.isBatch:
		return &objection{"its checkpoints come in batches, and only a tag can say which are whole", true}
	case gap != "" || before != "":
		return &objection{text: "a later one is not complete, since " + cmp.Or(gap, before)}
	}
	return nil
}

func inPieces(name string) *objection {
	return &objection{fmt.Sprintf("its checkpoints seem to come in pieces, such as %q, and only a tag can say which are whole", name), true}
}

// isBatch reports whether the stock client may have ended a commit at this point whatever was left to send. upload_large_folder and
// CommitScheduler always do. upload_folder does once a part is full, and its later parts may be larger than its first.
func isBatch(summary string, files int) bool {
	return summary == "Add files using upload-large-folder tool" || summary == "Scheduled Commit" ||
		files == 250 || summary != committing.WithoutPart(summary) && slices.Contains([]int{400, 600, 1000}, files)
}

// shrunk names a file that is much smaller than its version before, if there is one.
func shrunk(written []version) string {
	for _, f := range written {
		if f.canBePiece() && f.size < leastSize(f.previousSize) {
			return fmt.Sprintf("%q has become smaller", f.path)
		}
	}
	return ""
}

const purged = "one of its files has been purged"

// gapOf says what is missing from some files of a tree, or from the checkpoints in their folders. It returns "" if nothing is.
func (w *lastWalk) gapOf(root trees.PageID, written []version) string {
	if slices.ContainsFunc(written, w.isPurged) {
		return purged
	}
	var examined []trees.TreeEntry
	inFolder := map[string]int{}
	for _, f := range written {
		if checkpoint.Concerns(f.path) {
			folder, _ := path.Split(f.path)
			inFolder[folder]++
			examined = append(examined, trees.TreeEntry{Name: f.path, Kind: f.kind, SHA256: f.sum})
		}
	}
	forest, found := trees.NewForest(w.v, w.repo.ID), map[string]checkpoint.Finding{}
	for _, folder := range slices.Sorted(maps.Keys(inFolder)) {
		for e := range filesIn(forest, root, folder, inProportion(inFolder[folder])) {
			found[e.Name] = checkpoint.Finding{}
			if checkpoint.KindOf(e.Name).NamesShards() {
				examined = append(examined, e)
			}
		}
	}
	for _, e := range examined {
		finding, isRead := w.findingOf(e)
		if !isRead {
			w.unread = e.Name
			return fmt.Sprintf("%q could not be read", e.Name)
		}
		found[e.Name] = finding
		for _, shard := range finding.Shards {
			shard = path.Join(path.Dir(e.Name), shard)
			if _, listed := found[shard]; !listed && forest.Stat(root, shard).IsFile() {
				found[shard] = checkpoint.Finding{}
			}
		}
	}
	gap, _ := checkpoint.FirstGap(checkpoint.Check(found))
	return gap.Text
}

func (w *lastWalk) isPurged(f version) bool {
	if f.isLarge() && !w.committed[f.sum] && files.IsCommitted(w.v, w.repo.ID, f.sum) {
		w.committed[f.sum] = true
	}
	return f.isLarge() && !w.committed[f.sum]
}

// filesIn yields the files directly in a folder, up to a limit that keeps the cost of a save in proportion to its own files.
func filesIn(forest *trees.Forest, root trees.PageID, folder string, limit int) iter.Seq[trees.TreeEntry] {
	if folder != "" {
		root = forest.Stat(root, strings.TrimSuffix(folder, "/")).Page
	}
	return func(yield func(trees.TreeEntry) bool) {
		forest.Walk(root, folder, "", false, func(e trees.TreeEntry) bool {
			limit--
			return limit >= 0 && (!e.IsFile() || yield(e))
		})
	}
}

// findingOf returns what a file's bytes say, and false if they could not be read. Until the plan has had files examined, it
// notes which it needs and takes them for sound.
func (p *Planner) findingOf(e trees.TreeEntry) (checkpoint.Finding, bool) {
	kind := checkpoint.KindOf(e.Name)
	file := File{e.SHA256, kind}
	finding, known := p.findings[file]
	switch {
	case known || kind == checkpoint.Opaque:
	case e.Kind == trees.Inline:
		content, err := trees.ReadBlob(p.v, p.repo.ID, e.SHA256)
		return kind.ExamineBytes(content), err == nil
	default:
		if kept, isKept := files.FindingOf(p.v, p.repo.ID, e.SHA256, kind); isKept || p.examined {
			return kept, isKept
		}
		p.findings[file], p.unexamined = finding, append(p.unexamined, file)
	}
	return finding, true
}
