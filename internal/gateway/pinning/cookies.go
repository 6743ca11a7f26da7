package pinning

// This file names, sets and deletes the cookies of reads. Each kind of cookie has its own prefix and its own limit on
// their number, so that a request's header stays within what proxies accept.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/gateway/reporead"
)

// maxSetCookies keeps an answer within the 100 headers that HAProxy and Python's http.client accept.
const maxSetCookies = 72

// versionCookies returns the cookie's name for this version of the URL's file,
// and the names that the request has for other versions of it.
func (p Process) versionCookies(prefix string, e trees.TreeEntry) (this string, others []string) {
	file := p.fileKey(prefix, p.Request.PathValue("path")) + "."
	this = file + versionKey(e)
	for _, cookie := range p.cookiesStarting(file) {
		if cookie.Name != this {
			others = append(others, cookie.Name)
		}
	}
	return this, others
}

// cookieName returns the name of a cookie about something in the URL's repository. It is made from the names that the
// client used and not from ids, so that it stays the same if another repository takes those names over.
func (p Process) cookieName(prefix string, parts ...string) string {
	repo := []string{string(p.Repo.Type), p.Request.PathValue("owner"), p.Request.PathValue("name")}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", append(repo, parts...)))
	return fmt.Sprintf("%s%x", prefix, sum[:6])
}

// fileKey is cookieName for a path in the URL's revision.
func (p Process) fileKey(prefix, path string) string { return p.cookieName(prefix, p.rev(), path) }

func versionKey(e trees.TreeEntry) string { return reporead.ETag(e)[:16] }

func (p Process) cookiesStarting(prefix string) []*http.Cookie {
	return slices.DeleteFunc(p.Request.Cookies(), func(k *http.Cookie) bool { return !strings.HasPrefix(k.Name, prefix) })
}

func (p Process) hasCookie(name string) bool { return len(p.Request.CookiesNamed(name)) > 0 }

// deleteCookies deletes as many of the cookies as the answer has room for, and leaves the rest to later answers. It
// chooses at random, so that the answers to many threads do not all delete the same ones.
func (p Process) deleteCookies(names ...string) {
	for _, i := range rand.Perm(len(names)) {
		if len(p.W.Header().Values("Set-Cookie")) < maxSetCookies {
			http.SetCookie(p.W, &http.Cookie{Name: names[i], Path: "/", MaxAge: -1})
		}
	}
}

// remember sets a cookie that carries a note, and deletes the oldest with the same prefix so that no more than most are
// left. A cookie's value is the time when it was last set, a dot, and the note.
func (p Process) remember(prefix string, most int, name, note string) {
	p.makeRoomFor(prefix, most, name)
	http.SetCookie(p.W, &http.Cookie{Name: name, Value: strconv.FormatInt(clock.Now().UnixMilli(), 36) + "." + note, Path: "/"})
}

// noteIn returns the note that remember put in a cookie, or "" if the request has no such cookie.
func (p Process) noteIn(name string) string {
	cookie, err := p.Request.Cookie(name)
	if err != nil {
		return ""
	}
	return noteOf(cookie)
}

func noteOf(cookie *http.Cookie) string {
	_, note, _ := strings.Cut(cookie.Value, ".")
	return note
}

// makeRoomFor deletes the oldest cookies of a kind, so that with the named one there are at most that many.
func (p Process) makeRoomFor(prefix string, most int, name string) {
	all := slices.DeleteFunc(p.cookiesStarting(prefix), func(k *http.Cookie) bool { return k.Name == name })
	slices.SortFunc(all, func(a, b *http.Cookie) int { return cmp.Compare(b.Value, a.Value) })
	var oldest []string
	for _, old := range all[min(len(all), most-1):] {
		oldest = append(oldest, old.Name)
	}
	p.deleteCookies(oldest...)
}
