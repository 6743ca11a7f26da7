package api

// A proxy may serve the hub under a path such as /hub. It takes that off each request, and names it in
// X-Forwarded-Prefix. Routes never see it: BaseURL, addPrefix and PrefixLinks put it back in what they answer.
// A follower that serves its site names its own address in hubapi.EndpointHeader, which then counts instead.
// Like Host, these headers need no trust, since they change only the answer to whoever sent them.

import (
	"net/http"
	"regexp"
	"strings"

	"granary/internal/client/hubapi"
)

const prefixForm = `(?:/[\w~-][\w.~-]*)*`

var (
	prefixPattern   = regexp.MustCompile(`^` + prefixForm + `$`)
	endpointPattern = regexp.MustCompile(`^https?://[\w.:\[\]-]+(` + prefixForm + `)$`)
)

// Prefix is the path under which the client reaches the hub, or "".
func Prefix(r *http.Request) string {
	if endpoint := servedAt(r); endpoint != "" {
		return endpointPattern.FindStringSubmatch(endpoint)[1]
	}
	if p := strings.TrimSuffix(r.Header.Get("X-Forwarded-Prefix"), "/"); p != "" && len(p) <= 256 && prefixPattern.MatchString(p) {
		return p
	}
	return ""
}

// servedAt is the address of the follower through which the client has come, or "".
func servedAt(r *http.Request) string {
	if endpoint := r.Header.Get(hubapi.EndpointHeader); endpoint != "" && len(endpoint) <= 512 && endpointPattern.MatchString(endpoint) {
		return endpoint
	}
	return ""
}

// addPrefix puts the prefix before the paths in an answer's Location and cookies.
func addPrefix(h http.Header, prefix string) {
	if to := h.Get("Location"); strings.HasPrefix(to, "/") {
		h.Set("Location", prefix+to)
	}
	for i, line := range h["Set-Cookie"] {
		if cookie, err := http.ParseSetCookie(line); err == nil {
			if cookie.Path == "/" {
				cookie.Path = "" // a path of /hub/ would keep the cookie from being sent to /hub itself
			}
			cookie.Path = prefix + cookie.Path
			h["Set-Cookie"][i] = cookie.String()
		}
	}
}

// rootLink finds an attribute whose value is a path on this site. It cannot match in a page's text, because quotes are
// escaped there.
var rootLink = regexp.MustCompile(`(\s(?:href|src|action|formaction)=")(/[^/])`)

// PrefixLinks puts the request's prefix before the links of a rendered page.
func PrefixLinks(r *http.Request, page []byte) []byte {
	if p := Prefix(r); p != "" {
		return rootLink.ReplaceAll(page, []byte("${1}"+p+"${2}"))
	}
	return page
}
