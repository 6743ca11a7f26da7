package folder

// This file lets a follower remove its own old snapshots from the cache.
//
// It records each snapshot in the work folder, as followed/FOLLOWER/COMMIT. The record has the links that some follower has made, and
// its time says when the commit last became the live one. A link goes with its last record, and never while a ref names its
// snapshot, or a model's server uses that: see inuse.go.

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
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/linux"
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

// claim writes the follower's record of a snapshot, before it makes the links. It leaves out those that another program has made.
func (c *cache) claim(ctx context.Context, rev Revision, linked []hubapi.File, checked map[checkedFile]bool) error {
	if rev.Follower == "" {
		return nil
	}
	record, lastLive := c.recordOf(rev.Follower, rev.Commit), neverLive
	states, links, claimed := map[string]sizeAndTime{}, c.linksIn(record), map[string]ownLink{}
	for f := range checked {
		states[f.etag] = f.written
	}
	for _, other := range c.recordsOf(rev.Commit) {
		maps.Copy(claimed, c.linksIn(other))
	}
	for _, e := range linked {
		if _, isClaimed := claimed[e.Path]; isClaimed || !c.exists(path.Join(snapshotOf(rev.Commit), e.Path)) {
			links[e.Path] = ownLink{e.ETag(), states[e.ETag()]}
		}
	}
	if len(links) == 0 && len(linked) > 0 {
		return nil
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

func (c *cache) exists(name string) bool {
	_, err := c.root.Lstat(name)
	return !errors.Is(err, fs.ErrNotExist)
}

// noteLive makes the commit's record the newest, even if the clock has been set back.
func (c *cache) noteLive(rev Revision) error {
	if all := c.ownSnapshots(rev); len(all) > 0 {
		next := all[len(all)-1].ModTime().Add(time.Minute)
		record := c.recordOf(rev.Follower, rev.Commit)
		if err := c.root.Chtimes(record, next, next); errors.Is(err, fs.ErrPermission) {
			_ = c.takeOver(record, next) // A failure changes only the order in which snapshots go.
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// takeOver replaces another user's record with a copy that has the given time, since only a file's owner may set that.
func (c *cache) takeOver(record string, when time.Time) error {
	text, err := c.root.ReadFile(record)
	if err != nil {
		return err
	}
	ready, err := c.prepare("record", text)
	if err != nil {
		return err
	}
	if err := c.root.Chtimes(ready, when, when); err != nil {
		return err
	}
	return c.rename(ready, record)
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

func (*local) Trim(context.Context, Revision, int)                  {}
func (*local) MakeRoom(context.Context, Revision, int64, bool) bool { return false }

func (c *cache) Trim(ctx context.Context, rev Revision, keep int) {
	c.saveGiven(ctx, rev)
	if keep == 0 {
		return
	}
	all := c.ownSnapshots(rev)
	// Freeing a large file's blocks takes seconds, and happens when its last descriptor is closed. So that is left until later.
	const mostHeld = 256
	var held []*os.File
	asking, cancel := context.WithTimeout(ctx, trimPatience)
	defer cancel()
	for _, r := range c.planRemovals(rev, all[:max(len(all)-keep, 0)], false) {
		if !c.spareIfLost(asking, rev, r) {
			break // The later removals count on this one.
		}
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

func (c *cache) MakeRoom(ctx context.Context, rev Revision, bytes int64, isLastResort bool) (removed bool) {
	all := c.ownSnapshots(rev)
	if len(all) == 0 {
		return false
	}
	c.dropIdlePins()
	removals, enough := c.planRemovals(rev, all, isLastResort), 0
	for ; bytes > 0; enough++ {
		if enough == len(removals) {
			return false // It would cost the rollbacks their snapshots for nothing.
		}
		for _, link := range removals[enough].blobs {
			bytes -= link.Written.Size
		}
	}
	for _, r := range removals[:enough] {
		if !c.spareIfLost(ctx, rev, r) {
			break
		}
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

// candidates returns the records that may go for all that the follower knows, in the order in which they should.
func candidates(rev Revision, records []fs.FileInfo, servers map[string]use, isLastResort bool) []fs.FileInfo {
	var idle, prepared, doubted []fs.FileInfo
	for _, record := range records {
		switch commit := record.Name(); {
		case commit == rev.Commit || servers[commit] == inUse:
		case servers[commit] == inDoubt:
			doubted = append(doubted, record)
		case commit == rev.Prepared:
			prepared = append(prepared, record)
		default:
			idle = append(idle, record)
		}
	}
	if isLastResort {
		return slices.Concat(idle, prepared, doubted)
	}
	return idle
}

// planRemovals leaves out the candidates that a ref names, those with an old file that is open for writing, inherited ones with
// one that is open at all, and those in doubt with one that may be.
func (c *cache) planRemovals(rev Revision, records []fs.FileInfo, isLastResort bool) (removals []removal) {
	servers := c.usesOf(rev)
	records = candidates(rev, records, servers, isLastResort)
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
	for commit, use := range servers {
		if use == inUse { // That such a file is open says nothing about the other snapshots that have it.
			for _, link := range c.linksIn(c.recordOf(rev.Follower, commit)) {
				live[link.ETag] = true
			}
		}
	}
	for _, record := range records {
		r := removal{commit: record.Name(), record: c.recordOf(rev.Follower, record.Name()), blobs: map[string]ownLink{}}
		if named[r.commit] {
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
		isBusy := linux.HasWriter
		switch servers[r.commit] {
		case inherited:
			isBusy = linux.IsOpen
		case inDoubt:
			isBusy = linux.MayBeOpen
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(r.links)), func(link ownLink) bool {
			return !live[link.ETag] && c.ask("blobs/"+link.ETag, isBusy)
		}) {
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
		doomed = append(doomed, path.Join(pullPinsDir, r.commit), sharedPinPrefix+r.commit, snapshot)
	}
	for _, link := range r.blobs {
		doomed = append(doomed, "blobs/"+link.ETag, c.recipe(link.ETag))
	}
	for _, name := range doomed {
		_ = c.root.Remove(name)
	}
	if r.isLast && !c.exists(snapshot) { // By this list the stock client sees that what is left of a snapshot is not whole.
		_ = c.root.Remove("trees/" + r.commit + ".json")
	}
	return c.root.Remove(r.record) == nil
}
