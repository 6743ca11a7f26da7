package folder

// This file lets a follower remove its own old snapshots from the cache.
//
// It records each snapshot that it makes in the work folder, as followed/FOLLOWER/COMMIT. The record has the snapshot's links,
// and its time says when the commit last became the live one. A snapshot that was there before gets no record, unless another
// follower has one. A snapshot goes with its last record, and never while a ref names it.
//
// A model's server goes on using a snapshot until it has loaded another, and a reload that failed or was stopped may have taken
// effect all the same. So followed/FOLLOWER/loaded has the time that a record had when its reload succeeded, and every snapshot
// that has been live since then stays too.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// ownLink is a link that a follower has made, and the state in which its blob was checked.
type ownLink struct {
	ETag    string
	Written sizeAndTime
}

// neverLive is the time of the record of a commit that has only been prepared. Such a snapshot is the first to go.
var neverLive = time.Unix(1, 0)

func (c *cache) recordOf(follower, commit string) string {
	return path.Join(c.work, "followed", follower, commit)
}

func (c *cache) recordsOf(commit string) []string {
	records, _ := fs.Glob(c.root.FS(), c.recordOf("*", commit))
	return records
}

// linksIn returns a record's links by their paths. A record that is damaged has none, so only it is removed.
func (c *cache) linksIn(record string) map[string]ownLink {
	var links map[string]ownLink
	if text, _ := c.root.ReadFile(record); json.Unmarshal(text, &links) != nil || links == nil {
		return map[string]ownLink{}
	}
	return links
}

// countUnused returns how many of the follower's records, from the oldest, are of snapshots that the model's server cannot be using.
func (c *cache) countUnused(ctx context.Context, rev Revision, all []fs.FileInfo) (unused int) {
	if rev.Loaded == nil || len(all) == 0 {
		return len(all)
	}
	name := c.recordOf(rev.Follower, "loaded")
	saved, _ := c.root.ReadFile(name)
	since, _ := strconv.ParseInt(string(saved), 10, 64)
	if commit := rev.Loaded(); commit != "" {
		at := slices.IndexFunc(all, func(record fs.FileInfo) bool { return record.Name() == commit })
		if at < 0 { // Another program made that snapshot.
			at = len(all) - 1
		}
		if now := all[at].ModTime().Unix(); now != since {
			since = now
			_ = c.replace(ctx, name, strconv.AppendInt(nil, now, 10)) // The next call tries again.
		}
	}
	for unused < len(all) && all[unused].ModTime().Unix() < max(since, neverLive.Unix()+1) {
		unused++
	}
	return unused
}

// claim writes the follower's record of a snapshot that it is about to make.
func (c *cache) claim(ctx context.Context, rev Revision, linked []hubapi.File, checked map[checkedFile]bool) error {
	if _, err := c.root.Stat(snapshotOf(rev.Commit)); rev.Follower == "" || err == nil && len(c.recordsOf(rev.Commit)) == 0 {
		return nil
	}
	record, lastLive := c.recordOf(rev.Follower, rev.Commit), neverLive
	states, links := map[string]sizeAndTime{}, c.linksIn(record)
	for f := range checked {
		states[f.etag] = f.written
	}
	for _, e := range linked {
		links[e.Path] = ownLink{e.ETag(), states[e.ETag()]}
	}
	if info, err := c.root.Stat(record); err == nil {
		lastLive = info.ModTime()
	}
	if err := c.replace(ctx, record, must.Get(json.Marshal(links))); err != nil {
		return err
	}
	_ = c.root.Chtimes(record, lastLive, lastLive) // A failure changes only the order in which snapshots go.
	return nil
}

// noteLive makes the commit's record the newest, even if the clock has been set back.
func (c *cache) noteLive(rev Revision) error {
	if all := c.ownSnapshots(rev); len(all) > 0 {
		next := all[len(all)-1].ModTime().Add(time.Minute)
		if err := c.root.Chtimes(c.recordOf(rev.Follower, rev.Commit), next, next); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ownSnapshots returns the follower's records, which are named after their commits, the oldest first.
func (c *cache) ownSnapshots(rev Revision) (records []fs.FileInfo) {
	if rev.Follower == "" || c.readOnly != nil {
		return nil
	}
	entries, _ := fs.ReadDir(c.root.FS(), c.recordOf(rev.Follower, ""))
	for _, e := range entries {
		if info, err := c.root.Stat(c.recordOf(rev.Follower, e.Name())); err == nil && gitobj.IsOid(e.Name()) {
			records = append(records, info)
		}
	}
	slices.SortFunc(records, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return records
}

func (*local) Trim(context.Context, Revision, int)            {}
func (*local) MakeRoom(context.Context, Revision, int64) bool { return false }

func (c *cache) Trim(ctx context.Context, rev Revision, keep int) {
	all := c.ownSnapshots(rev)
	unused := c.countUnused(ctx, rev, all)
	if keep == 0 {
		return
	}
	// Freeing a large file's blocks takes seconds, and happens when its last descriptor is closed. So that is left until later.
	const mostHeld = 256
	var held []*os.File
	for _, r := range c.planRemovals(rev, all[:min(unused, max(len(all)-keep, 0))]) {
		for _, link := range r.blobs {
			if link.Written.Size >= MinBaseSize && len(held) < mostHeld {
				f, _ := c.root.Open("blobs/" + link.ETag)
				held = append(held, f)
			}
		}
		c.removeSnapshot(ctx, r)
	}
	go func() {
		for _, f := range held {
			f.Close()
		}
	}()
}

func (c *cache) MakeRoom(ctx context.Context, rev Revision, bytes int64) (removed bool) {
	all := c.ownSnapshots(rev)
	if len(all) == 0 {
		return false
	}
	c.dropIdlePins()
	removals, enough := c.planRemovals(rev, all[:c.countUnused(ctx, rev, all)]), 0
	for ; bytes > 0; enough++ {
		if enough == len(removals) {
			return false // It would cost the rollbacks their snapshots for nothing.
		}
		for _, link := range removals[enough].blobs {
			bytes -= link.Written.Size
		}
	}
	for _, r := range removals[:enough] {
		c.say("Removing the snapshot of commit " + r.commit + " to make room.")
		removed = c.removeSnapshot(ctx, r) || removed
	}
	return removed
}

// removal is what goes with one record. Both maps are by the file's path.
type removal struct {
	commit, record string
	isLast         bool               // no other follower has the snapshot
	links          map[string]ownLink // those that no other follower's record has
	blobs          map[string]ownLink // those that nothing uses once this removal and the earlier ones are done
}

// planRemovals leaves out the records of the revision's own commit, of those that a ref names, and of those with an old file
// that is open for writing.
func (c *cache) planRemovals(rev Revision, records []fs.FileInfo) (removals []removal) {
	if len(records) == 0 {
		return nil
	}
	named, uses, err := c.whatIsUsed()
	if err != nil {
		return nil
	}
	live := map[string]bool{}
	for _, e := range rev.Chosen {
		uses[e.ETag()]++
		live[e.ETag()] = true
	}
	awaitsWriter := func(link ownLink) bool { return !live[link.ETag] && c.hasWriter("blobs/"+link.ETag) }
	for _, record := range records {
		r := removal{commit: record.Name(), record: c.recordOf(rev.Follower, record.Name()), blobs: map[string]ownLink{}}
		if r.commit == rev.Commit || named[r.commit] {
			continue
		}
		r.links, r.isLast = c.linksIn(r.record), true
		for _, other := range c.recordsOf(r.commit) {
			if other != r.record {
				r.isLast = false
				for name := range c.linksIn(other) {
					delete(r.links, name)
				}
			}
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(r.links)), awaitsWriter) {
			continue
		}
		for name, link := range r.links {
			if c.blobOfLink(path.Join(snapshotOf(r.commit), name)) == link.ETag {
				uses[link.ETag]--
			}
		}
		for name, link := range r.links {
			if uses[link.ETag] == 0 && isETag(link.ETag) {
				r.blobs[name], uses[link.ETag] = link, -1
			}
		}
		removals = append(removals, r)
	}
	return removals
}

// whatIsUsed returns the commits that refs name, apart from the pins that only mirror others or last for this pull. It also
// counts the links to each blob.
func (c *cache) whatIsUsed() (named map[string]bool, uses map[string]int, _ error) {
	named, uses = map[string]bool{}, map[string]int{}
	return named, uses, cmp.Or(
		fs.WalkDir(c.root.FS(), "refs", func(name string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() || strings.HasPrefix(name, pullPinsDir) || strings.HasPrefix(name, sharedPinPrefix) {
				return err
			}
			text, err := c.root.ReadFile(name)
			named[string(text)] = true
			return err
		}),
		fs.WalkDir(c.root.FS(), "snapshots", func(name string, d fs.DirEntry, err error) error {
			if err == nil && d.Type() == fs.ModeSymlink {
				uses[c.blobOfLink(name)]++
			}
			return err
		}))
}

func (c *cache) blobOfLink(name string) (etag string) {
	to, _ := c.root.Readlink(name)
	return path.Base(to)
}

// removeSnapshot reports whether the record is gone. That goes last, so that a removal which was cut short is done again.
func (c *cache) removeSnapshot(ctx context.Context, r removal) bool {
	edited := map[string]string{}
	for name, link := range r.blobs {
		content := "blobs/" + link.ETag
		if state, isFile := c.sizeAndTimeAt(content); isFile && state != link.Written && c.etagOf(content, len(link.ETag)) != link.ETag {
			edited[name] = content
		}
	}
	if c.setAside(ctx, edited) != nil {
		return false
	}
	// Failures are ignored, since whatever stays only takes space. A folder goes only if it is empty.
	snapshot := snapshotOf(r.commit)
	var doomed []string
	for name, link := range r.links {
		if c.blobOfLink(path.Join(snapshot, name)) == link.ETag {
			doomed = append(doomed, path.Join(snapshot, name))
		}
	}
	for _, dir := range slices.Backward(foldersOf(slices.Collect(maps.Keys(r.links)))) {
		doomed = append(doomed, path.Join(snapshot, dir))
	}
	if r.isLast && len(r.links) > 0 {
		doomed = append(doomed, path.Join(pullPinsDir, r.commit), sharedPinPrefix+r.commit, snapshot, "trees/"+r.commit+".json")
	}
	for _, link := range r.blobs {
		doomed = append(doomed, "blobs/"+link.ETag, c.recipe(link.ETag))
	}
	for _, name := range doomed {
		_ = c.root.Remove(name)
	}
	return c.root.Remove(r.record) == nil
}
