package hub

// This file keeps HfFileSystem from joining parts of two versions of a file.
//
// It lists a folder, and then sends ranged GETs to the branch. Only cookies tie those together. A
// forked child starts with none, as does a process whose connection has failed, and each thread of
// 0.36. Their next GET of an open file looks just like the first GET of another.
//
// So a read with no cookie is judged by the file. If that has just replaced another, a part of it
// goes only to a caller whose cookie shows that it has listed the file since.

import (
	"cmp"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

const (
	// readPrefix starts the cookies of files that were read with no HEAD.
	readPrefix, maxRead = "gr_read_", 64
	// folderPrefix starts the cookies of listings of one folder, and treePrefix those of listings of
	// everything at or below a path.
	folderPrefix, treePrefix, maxListed = "gr_folder_", "gr_tree_", 32

	// justReplaced is for how long a part of a replaced file needs a cookie. A longer time guards files
	// that are open and idle, and refuses new forked workers for as long.
	justReplaced = 15 * time.Minute

	// safetensorsProbe is the first request of get_safetensors_metadata, which asks for no listing
	// before it.
	safetensorsProbe = "bytes=0-100000"
	reopen           = "call invalidate_cache() on the HfFileSystem and open it again"
)

// checkRead is checkSameVersion for a read that had no HEAD.
func (c *call) checkRead(at repos.Commit, e repos.TreeEntry) error {
	this, others := c.versionCookies(readPrefix, e)
	switch part := c.Request.Header.Get("Range"); {
	case part == "":
	case part == safetensorsProbe:
		c.deleteCookies(others...)
	case len(others) > 0:
		return c.changed(reopen)
	case !c.lacksCookie(this):
	case strings.HasSuffix(part, "-"): // only a resume leaves the end open
		return c.changed("read it again")
	default:
		if err := c.checkSettled(at, e); err != nil {
			return err
		}
	}
	c.remember(readPrefix, maxRead, this, "")
	return nil
}

// checkSettled refuses a file that has just replaced another, unless the caller has listed it since.
func (c *call) checkSettled(at repos.Commit, e repos.TreeEntry) error {
	name := c.Request.PathValue("owner") + "/" + c.Request.PathValue("name")
	names, err := api.Fresh(c.Lookup, repos.LastReassigned{Repo: c.repo.ID, Type: c.kind, Name: name, Rev: c.rev()})
	if err != nil || c.hasListed(e, names.Command) {
		return err
	}
	replaced := names.Time
	if now := clock.Now(); now.Sub(replaced) >= justReplaced && now.Sub(at.Time) < justReplaced {
		replaced, err = api.Forever(c.Lookup, repos.ReplacedAt{Repo: c.repo.ID, FirstSeq: at.FirstSeq, Path: e.Name, Seq: e.Seq, SHA256: e.SHA256})
	}
	if ends := replaced.Add(justReplaced); clock.Now().Before(ends) {
		return c.changed(fmt.Sprintf("in the process and thread that reads it, %s, or open it after %s", reopen, ends.UTC().Format("15:04:05 MST")))
	}
	return err
}

// noteListed sets the cookie of a listing. prefix says how far below the path it reached.
func (c *call) noteListed(at repos.Commit, prefix, path string) {
	client, stock := api.Stock(c.Request)
	if !stock || client.Downloading || c.rev() == at.ID.String() {
		return
	}
	seen, _ := c.Cluster.Versions(c.Request.Context()) // from the request's confirmation, so it cannot fail
	if name := c.fileKey(prefix, path); !c.hasCookie(name) && len(c.cookiesStarting(prefix)) >= maxListed-1 {
		if prefix == folderPrefix {
			c.makeRoomFor(folderPrefix, maxListed, name) // threads may have added many at once
		}
		prefix, path = treePrefix, "" // one cookie stands for the rest of a walk over many folders
	}
	c.remember(prefix, maxListed, c.fileKey(prefix, path), fmt.Sprintf(".%d.%d", seen.LastCommand, at.Seq))
}

// hasListed reports whether the caller has listed a file since it last changed, and since the
// given command.
func (c *call) hasListed(e repos.TreeEntry, since uint64) bool {
	parent := func(name string) string {
		folder, _ := path.Split(name)
		return strings.TrimSuffix(folder, "/")
	}
	names := []string{c.fileKey(folderPrefix, parent(e.Name)), c.fileKey(treePrefix, "")}
	for above := e.Name; above != ""; above = parent(above) {
		names = append(names, c.fileKey(treePrefix, above))
	}
	return slices.ContainsFunc(c.Request.Cookies(), func(k *http.Cookie) bool {
		var command, seq uint64
		_, note, _ := strings.Cut(k.Value, ".")
		_, _ = fmt.Sscanf(note, "%d.%d", &command, &seq) // a malformed cookie is older than any file
		return slices.Contains(names, k.Name) && command >= since && seq >= e.Seq
	})
}

// remember sets a cookie, and keeps the caller to the most recent of its kind. A cookie's value is
// when it was last set, and then the note.
func (c *call) remember(prefix string, most int, name, note string) {
	c.makeRoomFor(prefix, most, name)
	http.SetCookie(c.w, &http.Cookie{Name: name, Value: strconv.FormatInt(clock.Now().UnixMilli(), 36) + note, Path: "/"})
}

// makeRoomFor deletes the oldest cookies of a kind, so that with the named one there are at most that many.
func (c *call) makeRoomFor(prefix string, most int, name string) {
	all := slices.DeleteFunc(c.cookiesStarting(prefix), func(k *http.Cookie) bool { return k.Name == name })
	slices.SortFunc(all, func(a, b *http.Cookie) int { return cmp.Compare(b.Value, a.Value) })
	var oldest []string
	for _, old := range all[min(len(all), most-1):] {
		oldest = append(oldest, old.Name)
	}
	c.deleteCookies(oldest...)
}

// forgetReadsOf lets a client read the versions that it is being shown in a
// listing, which HfFileSystem needs before it can open a file that has changed.
func (c *call) forgetReadsOf(listed []repos.TreeEntry) {
	if len(c.cookiesStarting(readPrefix)) == 0 {
		return
	}
	current := map[string]string{}
	for _, e := range listed {
		if e.IsFile() {
			current[c.fileKey(readPrefix, e.Name)] = versionKey(e)
		}
	}
	var outdated []string
	for _, cookie := range c.cookiesStarting(readPrefix) {
		file, version, _ := strings.Cut(cookie.Name, ".")
		if now, ok := current[file]; ok && now != version {
			outdated = append(outdated, cookie.Name)
		}
	}
	c.deleteCookies(outdated...)
}
