package hub

// This file keeps, in the stock client's cookies, what the catalog needs to recognise a commit that is sent again: see committing.Sender.
//
// Threads share cookies, so each preupload and each commit's answer sets a small one of its own name, which nothing overwrites.
// The oldest are deleted first, so a process that still has an upload's cookie also has all that were set after it.
// A long list of paths does not fit in such a cookie, or many threads at once would outgrow a proxy's limit on headers.
// It goes in one of a few cookies that are reused, and the catalog is told if it is no longer there.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/refnames"
	"granary/internal/gateway/api"
)

const (
	// A step's cookie is named after its command and id. Its value is heardValue, or an upload's branch and its short list.
	stepPrefix, heardValue = "gr_up_", "heard"
	// stepBytes is the room for those cookies, and stepDeletions the most that one answer deletes.
	stepBytes, stepDeletions = 3000, 32
	// A long list's cookie is named after its number. Its value is the name of its upload's cookie, and the list.
	listPrefix, longLists = "gr_paths_", 4
	// A list has so many bytes of each path's hash, and at most so many paths. The client asks about up to 256 at a time.
	pathHash, shortList, longList = 3, 16, 256
)

// step is the cookie of a preupload, or of a commit's answer.
type step struct {
	*http.Cookie
	command, id uint64
}

// mayResend reports whether the client has one cookie jar for all its threads. Earlier releases never send a commit twice.
func (c *call) mayResend() bool {
	client, stock := api.Stock(c.Request)
	return stock && client.AtLeast(1, 0) && c.Cluster.Version() >= catalog.V3
}

// steps lists the request's steps, the newest first.
func (c *call) steps() (all []step) {
	for _, cookie := range c.Request.Cookies() {
		s := step{Cookie: cookie}
		if _, err := fmt.Sscanf(cookie.Name, stepPrefix+"%x_%x", &s.command, &s.id); err == nil {
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b step) int { return cmp.Compare(b.command, a.command) })
	return all
}

func (c *call) setUploadCookie(name, value string, maxAge int) {
	http.SetCookie(c.w, &http.Cookie{Name: name, Value: value, Path: "/api/", MaxAge: maxAge})
}

// addStep sets a step's cookie, returns its name, and deletes the oldest steps for which there is no room.
func (c *call) addStep(command, id uint64, value string) string {
	steps, kept := c.steps(), 0
	for used := 0; kept < len(steps) && used < stepBytes; kept++ {
		used += len(steps[kept].Name + "=" + steps[kept].Value + "; ")
	}
	for _, old := range steps[max(kept, len(steps)-stepDeletions):] {
		c.setUploadCookie(old.Name, "", -1)
	}
	name := fmt.Sprintf(stepPrefix+"%x_%x", command, id)
	c.setUploadCookie(name, value, 0)
	return name
}

// branchKey names the user and the branch. An upload to a new pull request asks about main, and then commits to a ref of its own.
func (c *call) branchKey() string {
	rev := c.rev()
	if c.flag("create_pr") || strings.HasPrefix(rev, refnames.PullPrefix) {
		rev = refnames.PullPrefix
	}
	sum := sha256.Sum256(fmt.Append(nil, c.caller.ID, c.repo.ID, " ", rev))
	return base64.RawURLEncoding.EncodeToString(sum[:6])
}

func hashPaths(paths ...string) (list []byte) {
	for _, path := range paths {
		sum := sha256.Sum256([]byte(path))
		list = append(list, sum[:pathHash]...)
	}
	return list
}

// lastCommand is from the request's confirmation, so it cannot fail.
func (c *call) lastCommand() uint64 {
	seen, _ := c.Cluster.Versions(c.Request.Context())
	return seen.LastCommand
}

// noteUpload sets the cookies of a preupload.
func (c *call) noteUpload(paths []string) {
	if !c.mayResend() {
		return
	}
	list, value := base64.RawURLEncoding.EncodeToString(hashPaths(paths...)), c.branchKey()+"."
	if len(paths) <= shortList {
		value += list
	}
	name := c.addStep(c.lastCommand(), 1+rand.Uint64N(1<<40), value)
	if shortList < len(paths) && len(paths) <= longList {
		c.setUploadCookie(c.spareList(), name+"."+list, 0)
	}
}

// longLists gives the cookies of long lists, by the name of their upload's.
func (c *call) longLists() map[string]*http.Cookie {
	lists := map[string]*http.Cookie{}
	for _, cookie := range c.Request.Cookies() {
		if strings.HasPrefix(cookie.Name, listPrefix) {
			upload, _, _ := strings.Cut(cookie.Value, ".")
			lists[upload] = cookie
		}
	}
	return lists
}

// spareList names a long list's cookie that is not in use, or else the oldest.
func (c *call) spareList() string {
	var spare []string
	for i := range longLists {
		spare = append(spare, listPrefix+strconv.Itoa(i))
	}
	lists := c.longLists()
	for _, s := range c.steps() {
		if list := lists[s.Name]; list != nil && len(spare) > 1 {
			spare = slices.DeleteFunc(spare, func(name string) bool { return name == list.Name })
		}
	}
	return spare[rand.IntN(len(spare))] // by chance, so that threads do not all take the same
}

// senderOf reads a commit's cookies. It returns nil if the client would never send the commit twice.
func (c *call) senderOf(cmd committing.MakeCommit) *committing.Sender {
	if !c.mayResend() || cmd.NewPull {
		return nil
	}
	sender, lists, path, ours := &committing.Sender{}, c.longLists(), cmd.LastWritten(), c.branchKey()
	for _, s := range c.steps() {
		branch, list, _ := strings.Cut(s.Value, ".")
		if long := lists[s.Name]; long != nil {
			_, list, _ = strings.Cut(long.Value, ".")
		}
		switch branch {
		case heardValue:
			sender.Heard = append(sender.Heard, committing.ShortID(s.id))
		case ours:
			sender.Uploads = append(sender.Uploads, committing.Upload{ID: s.id, Began: s.command, Has: listHas(list, path)})
		}
	}
	return sender
}

func listHas(encoded, path string) committing.Match {
	list, _ := base64.RawURLEncoding.DecodeString(encoded)
	if path == "" {
		return committing.No
	} else if len(list) == 0 {
		return committing.Maybe
	}
	wanted := hashPaths(path)
	for hash := range slices.Chunk(list, pathHash) {
		if bytes.Equal(hash, wanted) {
			return committing.Yes
		}
	}
	return committing.No
}

// noteHeard sets the cookie of a commit's answer. The answer to a repeat has none, since more pieces of the commit may follow.
func (c *call) noteHeard(cmd committing.MakeCommit, made committing.Committed) {
	if cmd.Sender != nil && !made.Repeated {
		// The commit came after every preupload that the process had made, and so must its cookie.
		c.addStep(c.lastCommand()+1, uint64(committing.ShortIDOf(made.ID)), heardValue)
	}
}
