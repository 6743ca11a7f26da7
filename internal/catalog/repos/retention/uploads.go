package retention

// This file divides a branch's history into uploads. It keeps a few numbers for each, and no list of files.

import (
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	weights "granary/internal/format/checkpoint"
)

// span stands for the files that differ between two trees, as they are in the second.
type span struct{ from, to trees.PageID }

// upload is one commit, with the later ones that the stock client has numbered as its parts, or that copy all its new large files
// to other paths. Trainer makes such copies. A run of commits that bring no new large file is one upload too.
type upload struct {
	own   span
	topic string // its summary, without a part's number
	open  bool   // more of it may have been meant to follow
	step  []int  // that its weights are named after

	// whole is set if its first commit is a whole checkpoint, whose tree is wholeRoot. It has the weights that this wrote, the largest first.
	whole     []weightsSet
	wholeRoot trees.PageID

	fresh     int   // how many large files it brought that the branch did not have
	largest   int64 // of those
	lost      int64 // the size of those that have left the branch since
	overwrote bool  // one of them took the place of another
	tagged    bool  // a tag holds one of the commits from its last until the next upload of weights
	replaced  int64 // if so, the size of the large files that the tag before had and this one lacks

	// If it is the last piece of a checkpoint, pieces has all that this checkpoint can have written. endless says that it may be more.
	pieces  span
	endless bool
	earlier int // how many uploads before it those pieces have
	// sibling is the nearest upload of a like size among those pieces, or -1. siblingLost is its lost as of this upload.
	sibling     int
	siblingLost int64

	tree treeSize // after it
	// roots has the branch's trees from the last of its commits that brought a new large file until the next upload.
	// Any of them may be the one that the job knows as its checkpoint, so they all stay with it.
	roots []trees.PageID
	logs  []catalog.SHA256 // the files that are aside, and that one of its commits had and the next lacks
}

// treeSize measures a branch, apart from the files that are aside.
type treeSize struct {
	files     int
	bytes     int64 // of its large files
	deletions int   // how many of its commits have deleted a file
}

// isSubstantial reports whether some bytes could be weights beside a file of the given size, and not just a log or a setting.
func isSubstantial(bytes, largest int64) bool { return bytes > 0 && 10*bytes >= largest }

// history is a branch's uploads, the oldest first.
type history struct {
	uploads     []upload
	large       map[catalog.SHA256]presence // the branch's large files now
	weights     map[string]weightsSet       // its sets of weights now
	overwritten map[string]bool             // the sets in which a file has taken the place of another
	root        trees.PageID
	tree        treeSize
	sealed      bool  // the branch has shrunk since the last upload
	mostLost    int64 // the size of the largest file that has left the branch
	// asTagged says that the branch still has all the large files of the last tagged upload. A further tag then holds the same
	// checkpoint with something added, such as an export, and does not count again.
	asTagged bool
	// The branch had atTag uploads when it was last tagged. lostSinceTag is the size of the files of those that have left it since.
	atTag        int
	lostSinceTag int64
}

type presence struct {
	paths, upload int
	size          int64
}

func (h *history) clone() *history {
	c := *h
	c.uploads, c.large = slices.Clone(h.uploads), maps.Clone(h.large)
	c.weights, c.overwritten = maps.Clone(h.weights), maps.Clone(h.overwritten)
	for i, u := range c.uploads {
		c.uploads[i].roots, c.uploads[i].logs = slices.Clip(u.roots), slices.Clip(u.logs)
	}
	return &c
}

// add takes the next commit, what it did to the files that are not aside, and the large ones among the others that it replaced or deleted.
func (h *history) add(c revisions.Commit, changes []trees.Difference, oldLogs []catalog.SHA256, tagged bool) {
	var fresh []trees.Difference
	copied := map[catalog.SHA256]bool{} // from the last upload
	written := 0
	for _, d := range changes {
		if d.New.IsFile() {
			written++
		}
		if d.New.Kind != trees.Large {
			continue
		}
		p, had := h.large[d.New.SHA256]
		if !had {
			fresh = append(fresh, d)
		} else if p.upload == len(h.uploads)-1 {
			copied[d.New.SHA256] = true
		}
		h.large[d.New.SHA256] = presence{p.paths + 1, p.upload, d.New.Size}
	}
	h.applyRemovals(changes)
	if sets := h.noteWeights(changes); c.Whole && h.standAlone(sets, fresh) {
		h.uploads = append(h.uploads, upload{own: span{from: h.root}, whole: sets, wholeRoot: c.Root})
		h.extend(c, fresh, written)
	} else if written > 0 {
		h.continueOrBegin(c.Summary, fresh, len(copied))
		h.extend(c, fresh, written)
	}
	if n := len(h.uploads); n > 0 {
		h.uploads[n-1].noteTree(c.Root, len(fresh) > 0, oldLogs)
	}
	h.root = c.Root
	if !tagged || h.asTagged {
		return
	}
	if i := h.lastOfWeights(); i >= 0 {
		u := &h.uploads[i]
		u.tagged, u.replaced = true, u.replaced+h.lostSinceTag
		h.asTagged, h.atTag, h.lostSinceTag = true, len(h.uploads), 0
	}
}

// noteTree takes the tree of a commit that belongs to the upload, or that follows it and begins no other.
func (u *upload) noteTree(root trees.PageID, hasFresh bool, oldLogs []catalog.SHA256) {
	if len(u.roots) > 0 {
		u.logs = append(u.logs, oldLogs...)
	}
	if hasFresh {
		u.roots = nil
	}
	u.roots = append(u.roots, root)
}

// applyRemovals notes the files that leave the branch, and its new size.
func (h *history) applyRemovals(changes []trees.Difference) {
	before := h.tree
	for _, d := range changes {
		if !d.Old.IsFile() {
			h.tree.files++
		} else if !d.New.IsFile() {
			h.tree.files--
			h.tree.deletions = before.deletions + 1
		}
		if d.New.Kind == trees.Large {
			h.tree.bytes += d.New.Size
		}
		if d.Old.Kind != trees.Large {
			continue
		}
		h.tree.bytes -= d.Old.Size
		if p := h.large[d.Old.SHA256]; p.paths > 1 {
			h.large[d.Old.SHA256] = presence{p.paths - 1, p.upload, p.size}
		} else {
			delete(h.large, d.Old.SHA256)
			h.uploads[p.upload].lost += max(d.Old.Size, 1)
			if p.upload < h.atTag {
				h.lostSinceTag += max(d.Old.Size, 1)
			}
			h.sealed, h.asTagged, h.mostLost = true, false, max(h.mostLost, d.Old.Size)
		}
	}
	h.sealed = h.sealed || h.tree.files < before.files
}

// lastOfWeights returns the index of the last upload that brought weights, or -1. A picture is a large file too, so weights must be
// substantial beside the files that the job replaces. Those are no larger than the largest that has left, nor than the largest that is there.
func (h *history) lastOfWeights() int {
	var replaced int64
	for _, p := range h.large {
		replaced = max(replaced, min(p.size, h.mostLost))
	}
	i := len(h.uploads) - 1
	for i >= 0 && (h.uploads[i].fresh == 0 || !isSubstantial(h.uploads[i].largest, replaced)) {
		i--
	}
	return i
}

// continueOrBegin sees to it that the last upload is the one to which a commit belongs.
func (h *history) continueOrBegin(summary string, fresh []trees.Difference, copied int) {
	topic := committing.WithoutPart(summary)
	_, step := largestOf(fresh)
	isPartOf := func(u upload) bool {
		return topic != summary && topic == u.topic && u.lost == 0 && (u.step == nil || step == nil || slices.Equal(u.step, step))
	}
	if n := len(h.uploads); n > 0 {
		switch last := &h.uploads[n-1]; {
		case isPartOf(*last), last.fresh > 0 && copied == last.fresh:
			return
		case last.fresh == 0 && n > 1 && isPartOf(h.uploads[n-2]): // another commit came between two parts
			h.uploads[n-2].logs = append(h.uploads[n-2].logs, last.logs...)
			h.uploads = h.uploads[:n-1]
			return
		case last.fresh == 0 && len(fresh) == 0 && !h.sealed:
			last.topic = topic
			return
		}
	}
	h.uploads = append(h.uploads, upload{own: span{from: h.root}, topic: topic})
}

// largestOf returns the size of the largest of some new files, and the step that all the substantial ones are named after, if any.
func largestOf(fresh []trees.Difference) (size int64, step []int) {
	for _, d := range fresh {
		size = max(size, d.New.Size)
	}
	for _, d := range fresh {
		if !isSubstantial(d.New.Size, size) {
			continue
		}
		own, _ := weights.SplitStep(d.Path)
		if own == nil || step != nil && !slices.Equal(own, step) {
			return size, nil
		}
		step = own
	}
	return size, step
}

// extend adds a commit to the last upload.
func (h *history) extend(c revisions.Commit, fresh []trees.Difference, written int) {
	i := len(h.uploads) - 1
	u := &h.uploads[i]
	if size, step := largestOf(fresh); size > u.largest {
		u.largest, u.step = size, step
	}
	brought := map[catalog.SHA256]bool{}
	for _, d := range fresh {
		brought[d.New.SHA256] = true
		h.large[d.New.SHA256] = presence{h.large[d.New.SHA256].paths, i, d.New.Size}
		h.asTagged = h.asTagged && !u.tagged
		u.overwrote, u.tagged = u.overwrote || d.Old.Kind == trees.Large, false
	}
	u.fresh += len(brought)
	u.own.to, u.tree, u.open, h.sealed = c.Root, h.tree, isBatch(c.Summary, written), false
	h.findPieces(i)
}

// isBatch reports whether the stock client may have ended a commit at this point whatever was left to send. upload_large_folder and
// CommitScheduler always do. upload_folder does once a part is full, and its later parts may be larger than its first.
func isBatch(summary string, files int) bool {
	return summary == "Add files using upload-large-folder tool" || summary == "Scheduled Commit" ||
		files == 250 || summary != committing.WithoutPart(summary) && slices.Contains([]int{400, 600, 1000}, files)
}

// mostPieces bounds the search for a checkpoint's earlier pieces.
const mostPieces = 8

// findPieces goes back from an upload for as long as the earlier ones could be pieces of the same checkpoint. An upload cannot be
// one if its weights have left the branch, or are named after an earlier step.
func (h *history) findPieces(i int) {
	u := &h.uploads[i]
	u.pieces, u.endless, u.earlier, u.sibling = u.own, false, 0, -1
	largest, step := u.largest, u.step
	for j, before := range slices.Backward(h.uploads[:i]) {
		if isSubstantial(before.lost, max(largest, before.largest)) || before.step != nil && slices.Compare(before.step, step) < 0 {
			return
		}
		if i-j == mostPieces {
			u.endless = true
			return
		}
		if u.sibling < 0 && isSubstantial(before.largest, u.largest) && isSubstantial(u.largest, before.largest) {
			u.sibling, u.siblingLost = j, before.lost
		}
		if largest == 0 {
			step = before.step
		}
		u.pieces.from, u.earlier, largest = before.own.from, i-j, max(largest, before.largest)
	}
}

// mostLostOfPieces returns the most bytes that an upload or one of its earlier pieces has lost.
// A small last piece is needed as long as the large ones are.
func (h *history) mostLostOfPieces(i int) (most int64) {
	for _, piece := range h.uploads[i-h.uploads[i].earlier : i+1] {
		most = max(most, piece.lost)
	}
	return most
}

// showsPieces reports whether an upload and its sibling were in the branch side by side, and the job changes the files of both.
// That is how a checkpoint looks that came in several uploads.
func (h *history) showsPieces(u upload) bool {
	if u.sibling < 0 {
		return false
	}
	sibling := h.uploads[u.sibling]
	return (u.overwrote || u.lost > 0) && isSubstantial(sibling.lost-u.siblingLost, sibling.largest)
}

// inPieces says for each upload whether the branch has had a checkpoint in pieces by then, and no tag since.
func (h *history) inPieces() []bool {
	out, split := make([]bool, len(h.uploads)), false
	for i, u := range h.uploads {
		if h.showsPieces(u) {
			split, out[u.sibling] = true, true
		}
		out[i], split = split, split && !u.tagged
	}
	return out
}

// hasSteps reports whether the uploads are named after more than one step. If not, the number is just a part of some path.
func (h *history) hasSteps() bool {
	first := slices.IndexFunc(h.uploads, func(u upload) bool { return u.step != nil })
	return slices.ContainsFunc(h.uploads, func(u upload) bool { return u.step != nil && !slices.Equal(u.step, h.uploads[first].step) })
}
