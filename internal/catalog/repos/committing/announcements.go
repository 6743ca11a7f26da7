package committing

// This file keeps what uploads have announced and not yet committed.
//
// The stock client names every file in a preupload before it commits it. It may send one upload as several commits, and does
// not say which is the last. So the catalog keeps the paths of each preupload, and a commit that takes only some of them is
// unfinished until the others have arrived: see stages.go. An announcement of which no commit takes anything has no effect.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/refname"
)

func init() { catalog.RegisterCommand(catalog.V7, "Announce", Announce{}) }

const (
	// announcementsKept is how many one user has in one repository. One more takes the place of the oldest.
	announcementsKept = 512
	// announcedFor is how long an announcement lasts, and an upload that only adds files: see hasLapsed.
	announcedFor = 24 * time.Hour
	// mostAwaited is how many of the paths that an upload has yet to send are stored with a commit. They are the last ones.
	mostAwaited = 64
)

// announcement is one preupload.
type announcement struct {
	ID       uint64   // the command that recorded it
	LastID   uint64   // Meta.LastID at that time: see exposure.go
	Target   uint64   // see targetOf
	Paths    []uint64 // the hashes of those that no commit has taken, in the client's order
	Time     time.Time
	Full     bool   `cbor:",omitzero"` // as in Announce
	Replaces bool   `cbor:",omitzero"`
	Upload   uint64 `cbor:",omitzero"` // the ID of the revisions.Upload that it belongs to, once a commit has shown that
}

var announcements = catalog.NewTable[announcement](0xe9).AddedIn(catalog.V7).ByRepo() // repository, user, ID

func announcementsKey(repo catalog.RepoID, user catalog.UserID) catalog.Key {
	return catalog.IDKey(repo).U64(uint64(user))
}

func hashOfPath(path string) uint64 { return shortHash([]byte(path)) }

// targetOf is the hash of a branch's full name. It is zero for every pull request, since an upload to a new one announces
// its files before that has a ref.
func targetOf(ref string, newPull bool) uint64 {
	if newPull || refname.PullNumber(ref) != 0 {
		return 0
	}
	return shortHash([]byte(ref))
}

// Announce records the paths that a client has said it will commit.
type Announce struct {
	Preupload
	NewPull  bool
	Full     bool // the client asked about as many paths as it ever does at once, so its next preupload may continue this one
	Replaces bool // some of the paths have files now
}

// Apply implements Command.
func (c Announce) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	_, ref, err := Target(tx.View, c.User, c.Repo, c.Rev, c.NewPull)
	if err != nil || len(c.Paths) == 0 {
		return none, err
	}
	a := announcement{ID: tx.Meta().LastCommand, LastID: tx.Meta().LastID, Target: targetOf(ref.Name, c.NewPull),
		Time: tx.Now, Full: c.Full, Replaces: c.Replaces}
	for _, path := range c.Paths[:min(len(c.Paths), mostAsked)] {
		a.Paths = append(a.Paths, hashOfPath(path))
	}
	var keys []catalog.Key
	for key := range announcements.Raw().Scan(tx.View, announcementsKey(c.Repo, c.User), nil) {
		keys = append(keys, key)
	}
	if len(keys) >= announcementsKept {
		announcements.Delete(tx, keys[0])
	}
	announcements.Put(tx, announcementsKey(c.Repo, c.User).U64(a.ID), a)
	return none, nil
}

// EraseAnnouncements is EraseSentCommits for the rows of this file.
func EraseAnnouncements(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return announcements.EraseRepo(tx, repo)
}

// progress is what its user's announcements say of one commit.
type progress struct {
	// Upload has the ID, Awaited and Replaces of the commit's upload. Its ID is zero if the commit belongs to none.
	revisions.Upload
	// unannounced says that the commit is called a later part of an upload, and has files that no announcement has.
	unannounced bool
	// forgotten says that the commit is a part of a dataset, and that none of its announcements is kept. It awaits its upload's end all the same.
	forgotten bool
	part      numberedPart
}

// takeAnnounced strikes the commit's files from the announcements that it comes from, and returns what its upload has yet to send.
func (c MakeCommit) takeAnnounced(tx *catalog.Tx, kind repos.RepoType, ref string) (p progress) {
	if c.Stage < AsAnnounced {
		return p
	}
	open, written, left := c.openAnnouncements(tx, ref), pathSetOf(c.WrittenPaths()), c.uploadedPaths()
	take, isPart := c.takeInAnyOrder, kind == repos.Dataset && c.IsDatasetPart()
	if isPart {
		p.part = c.numberedPart()
	}
	if !c.mayBeLargeFolder() && !isPart {
		take, open = takeInOrder, c.fromFirstFileOn(open, written)
	}
	before := slices.Clone(open)
	taken := take(open, written, left)
	p.unannounced = len(left) > 0 && c.Summary != WithoutPart(c.Summary)
	p.forgotten = len(taken) == 0 && isPart && len(left) > 0
	if len(taken) == 0 && !p.forgotten {
		return p
	}
	p.Replaces = p.forgotten           // Only the announcements could have said that it does not.
	if !isPart || c.isFromDatasets() { // Other parts go by their numbers, since the announcements that they take may be another write's.
		for _, i := range taken {
			p.ID = max(p.ID, open[i].Upload)
		}
	}
	p.ID = cmp.Or(p.ID, tx.Meta().LastCommand)
	for _, i := range taken {
		open[i].Upload = p.ID
	}
	for i, a := range open {
		if a.Upload == p.ID {
			a.Paths = written.strikeFrom(a.Paths)
			p.Awaited, p.Replaces = append(p.Awaited, a.Paths...), p.Replaces || a.Replaces
		}
		key := announcementsKey(c.Repo, c.User).U64(a.ID)
		if len(a.Paths) == 0 {
			announcements.Delete(tx, key)
		} else if a.Upload != before[i].Upload || len(a.Paths) != len(before[i].Paths) {
			announcements.Put(tx, key, a)
		}
	}
	switch {
	case !isPart:
	case c.isFromDatasets(): // The library ends a push with the card, and only then deletes the old shards.
		p.Awaited = append(p.Awaited, written.strikeFrom([]uint64{hashOfPath(repos.CardPath)})...)
	case p.part.isLast: // Spark also announces files that it then commits under other names, or whose tasks fail.
		p.Awaited = nil
	default:
		p.Awaited = []uint64{p.part.end}
	}
	p.Awaited = p.Awaited[max(len(p.Awaited)-mostAwaited, 0):]
	return p
}

// openAnnouncements returns the user's announcements for a ref, the oldest first. It deletes any that have expired.
func (c MakeCommit) openAnnouncements(tx *catalog.Tx, ref string) (open []announcement) {
	target := targetOf(ref, false)
	for key, a := range announcements.Scan(tx.View, announcementsKey(c.Repo, c.User), nil) {
		if tx.Age(a.Time, tx.Now) >= announcedFor {
			announcements.Delete(tx, key)
		} else if a.Target == target {
			open = append(open, a)
		}
	}
	return open
}

// fromFirstFileOn leaves out the announcements that are older than the one at which the commit plainly begins, if there is one.
// That has the commit's first file next, and either belongs to an upload that has begun or is all in the commit.
func (c MakeCommit) fromFirstFileOn(open []announcement, written pathSet) []announcement {
	first := slices.IndexFunc(c.Changes, followsPreupload)
	for i, a := range slices.Backward(open) {
		if first >= 0 && a.Paths[0] == hashOfPath(c.Changes[first].Path) && (a.Upload != 0 || written.count(a.Paths) == len(a.Paths)) {
			return open[i:]
		}
	}
	return open
}

// uploadedPaths returns those of the commit's paths for which the client makes a preupload.
func (c MakeCommit) uploadedPaths() pathSet {
	var copies []int
	if c.Sender != nil {
		copies = c.Sender.Copies
	}
	paths := pathSet{}
	for i, change := range c.Changes {
		if _, copied := slices.BinarySearch(copies, i); !copied && followsPreupload(change) {
			paths[hashOfPath(change.Path)] = true
		}
	}
	return paths
}

// takeInOrder returns the indexes of the announcements that a commit comes from, if its client sends files in the order in which
// it announced them. It strikes the written paths from those announcements, and their paths from left.
//
// Other uploads, under way or given up, may have announced the same paths. So it first takes the announcements that the
// commit has in full, which is all that an upload of one commit needs, and only then those that fit the rest best.
func takeInOrder(open []announcement, written, left pathSet) (taken []int) {
	var fitting []int
	rest := maps.Clone(left)
	for i, a := range slices.Backward(open) {
		if written.count(a.Paths) == len(a.Paths) && rest.remove(a.Paths) {
			fitting = append(fitting, i)
		}
	}
	for range 2 { // The commit can begin in the middle of one, and end in the middle of another.
		best, most := -1, 1
		for i, a := range open {
			if n := rest.count(a.Paths); n >= most {
				best, most = i, n
			}
		}
		if best >= 0 && rest.remove(open[best].Paths) {
			fitting = append(fitting, best)
		}
	}
	slices.Sort(fitting)
	for _, i := range slices.Backward(fitting) {
		if !left.remove(open[i].Paths) {
			continue // Its files have been announced again since.
		}
		sent := len(open[i].Paths)
		for !written[open[i].Paths[sent-1]] {
			sent--
		}
		open[i].Paths, taken = open[i].Paths[sent:], append(taken, i)
	}
	// A commit may end just where a full announcement does. The next one then shows that the upload goes on.
	if len(taken) > 0 {
		last, next := open[taken[0]], taken[0]+1
		if last.Full && len(last.Paths) == 0 && next < len(open) && open[next].Upload == 0 {
			taken = append(taken, next)
		}
	}
	return taken
}

// takeInAnyOrder is takeInOrder for upload_large_folder, which announces files as it hashes them and commits whichever are ready,
// and for the datasets library, which announces each shard by itself. It takes every announcement that its user has made since that
// of the commit's first file, or since its run began, if that is known.
func (c MakeCommit) takeInAnyOrder(open []announcement, written, left pathSet) (taken []int) {
	first, began := len(open), c.largeFolderBegan()
	for i, a := range slices.Backward(open) {
		if left.remove(a.Paths) || a.ID > began {
			first = i
		}
		open[i].Paths = written.strikeFrom(a.Paths)
	}
	for i := first; i < len(open); i++ {
		taken = append(taken, i)
	}
	return taken
}

// pathSet holds the hashes of paths.
type pathSet map[uint64]bool

func pathSetOf(paths []string) pathSet {
	s := pathSet{}
	for _, path := range paths {
		s[hashOfPath(path)] = true
	}
	return s
}

// count returns how many of the paths the set has.
func (s pathSet) count(paths []uint64) (n int) {
	for _, path := range paths {
		if s[path] {
			n++
		}
	}
	return n
}

// remove takes the paths out of the set, and reports whether it had any of them.
func (s pathSet) remove(paths []uint64) bool {
	had := len(s)
	for _, path := range paths {
		delete(s, path)
	}
	return len(s) < had
}

// strikeFrom returns the paths that the set does not have.
func (s pathSet) strikeFrom(paths []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(paths), func(path uint64) bool { return s[path] })
}
