package hub

// This file names, sets and deletes the cookies that tie a process's reads to one version of a file.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
)

// maxSetCookies keeps an answer within the 100 headers that HAProxy and Python's http.client accept.
const maxSetCookies = 72

// versionCookies returns the cookie's name for this version of the URL's file,
// and the names that the request has for other versions of it.
func (c *call) versionCookies(prefix string, e trees.TreeEntry) (this string, others []string) {
	file := c.fileKey(prefix, c.Request.PathValue("path")) + "."
	this = file + versionKey(e)
	for _, cookie := range c.cookiesStarting(file) {
		if cookie.Name != this {
			others = append(others, cookie.Name)
		}
	}
	return this, others
}

// cookieName names something in the URL's repository. It is made from the names that the client used
// and not from ids, because another repository may take those names over.
func (c *call) cookieName(prefix string, parts ...string) string {
	repo := []string{string(c.kind), c.Request.PathValue("owner"), c.Request.PathValue("name")}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", append(repo, parts...)))
	return fmt.Sprintf("%s%x", prefix, sum[:6])
}

// fileKey names a path of the URL's revision.
func (c *call) fileKey(prefix, path string) string { return c.cookieName(prefix, c.rev(), path) }

func versionKey(e trees.TreeEntry) string { return etag(e)[:16] }

func (c *call) cookiesStarting(prefix string) []*http.Cookie {
	return slices.DeleteFunc(c.Request.Cookies(), func(k *http.Cookie) bool { return !strings.HasPrefix(k.Name, prefix) })
}

func (c *call) hasCookie(name string) bool { return len(c.Request.CookiesNamed(name)) > 0 }

// lacksCookie reports whether a cookie is missing that should be there. That is never so during an
// upgrade, when the read may have begun on a gateway that sets none.
func (c *call) lacksCookie(name string) bool {
	return !c.hasCookie(name) && c.Cluster.Version() >= catalog.V2
}

// deleteCookies deletes as many as the answer has room for, and leaves the rest to later answers. It
// chooses by chance, so that the answers to many threads do not all delete the same ones.
func (c *call) deleteCookies(names ...string) {
	for _, i := range rand.Perm(len(names)) {
		if len(c.w.Header().Values("Set-Cookie")) < maxSetCookies {
			http.SetCookie(c.w, &http.Cookie{Name: names[i], Path: "/", MaxAge: -1})
		}
	}
}

// remember sets a cookie, and keeps the caller to the most recent of its kind. A cookie's value is
// when it was last set, a dot, and the note.
func (c *call) remember(prefix string, most int, name, note string) {
	c.makeRoomFor(prefix, most, name)
	http.SetCookie(c.w, &http.Cookie{Name: name, Value: strconv.FormatInt(clock.Now().UnixMilli(), 36) + "." + note, Path: "/"})
}

// noteIn is empty if the request has no such cookie.
func (c *call) noteIn(name string) string {
	cookie, err := c.Request.Cookie(name)
	if err != nil {
		return ""
	}
	_, note, _ := strings.Cut(cookie.Value, ".")
	return note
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
