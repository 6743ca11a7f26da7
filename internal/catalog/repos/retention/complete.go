package retention

// This file decides whether an upload counts as a checkpoint. Each check here can only keep it from counting, and so keep more.

import (
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
)

// objectTo says why an upload does not count, and what to do. It returns "" for a whole checkpoint.
func (w *lastWalk) objectTo(u *upload, named []version) string {
	if !u.finished {
		return "it has not ended. Run it again"
	}
	if u.before != nil {
		if name := w.missingFrom(u.node.root, named); name != "" {
			return fmt.Sprintf("%q was replaced before the upload ended. Run it again", name)
		}
	}
	if gap := w.gapOf(u.node.root, named); gap != "" {
		return gap + ". Send a whole checkpoint"
	}
	return ""
}

// missingFrom names one of the files that a tree does not have, if there is one.
func (w *lastWalk) missingFrom(root trees.PageID, files []version) string {
	for _, f := range files {
		if w.forest.Stat(root, f.path).SHA256 != f.sum {
			return f.path
		}
	}
	return ""
}

// gapOf says what is missing from some files of a tree, or from the checkpoints in their folders. It returns "" if nothing is.
func (w *lastWalk) gapOf(root trees.PageID, written []version) string {
	if slices.ContainsFunc(written, w.isPurged) {
		return "one of its files has been purged"
	}
	var examined []trees.TreeEntry
	inFolder := map[string]int{}
	for _, f := range written {
		if checkpoint.Concerns(f.path) {
			inFolder[folderOf(f.path)]++
			examined = append(examined, trees.TreeEntry{Name: f.path, Kind: f.kind, SHA256: f.sum})
		}
	}
	found := map[string]checkpoint.Finding{}
	for _, folder := range slices.Sorted(maps.Keys(inFolder)) {
		room := inProportion(inFolder[folder])
		for e := range entriesIn(w.forest, root, folder) {
			room--
			if room < 0 {
				break
			} else if !e.IsFile() {
				continue
			}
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
			if _, listed := found[shard]; !listed && w.forest.Stat(root, shard).IsFile() {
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

// entriesIn yields the files and folders that are directly in a folder.
func entriesIn(forest *trees.Forest, root trees.PageID, folder string) iter.Seq[trees.TreeEntry] {
	if folder != "" {
		root = forest.Stat(root, strings.TrimSuffix(folder, "/")).Page
	}
	return func(yield func(trees.TreeEntry) bool) { forest.Walk(root, folder, "", false, yield) }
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
