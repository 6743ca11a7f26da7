package mirror

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
)

const noOwner = hubapi.NoOwner

// target is a revision of one of the upstream's repositories.
type target struct {
	kind repos.RepoType
	name string // owner/name, or a name alone
	rev  string // empty if the route needs none
}

// owner returns the account, in lower case, whose existence makes the name one of this hub's.
func (t target) owner() string { return strings.ToLower(repos.OwnerName(t.name)) }

// isOwnTag reports whether the revision is one of the tags by which the importer names its copies. `granary pull` looks them
// up to learn which commit is the older, and the upstream knows nothing of them.
func (t target) isOwnTag() bool {
	return strings.HasPrefix(t.rev, refname.TagPrefix+refname.ImportedTag(""))
}

// storedBy returns the name of the copy. It ends with a hash, since the upstream's name may be too long for it.
func (t target) storedBy(account string) string {
	name := strings.ToLower(t.name)
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s/%.64s_%x", account, strings.ReplaceAll(name, "/", "_"), sum[:mirrors.NameHashSize])
}

// branch returns the copy's branch that follows the revision, or "" for a commit id. A tag is followed by a branch too,
// because the upstream may move it. The name is a hash, since a branch cannot have one such as refs/pr/1.
func (t target) branch() string {
	switch {
	case gitobj.IsOid(t.rev):
		return ""
	case t.rev == "main":
		return t.rev
	}
	sum := sha256.Sum256([]byte(t.rev))
	return fmt.Sprintf("upstream-%x", sum[:12])
}

// request is what a URL asks of a repository that may be the upstream's.
type request struct {
	target
	inURL   string // the owner and name as a route will read them
	refusal error  // is set if no mirror serves the route
	moveTo  string // for a name with no owner, the same URL with noOwner
	isInfo  bool   // the route is the repository's info, with no revision
}

// Each pattern captures the start of the path, which has the type; the name; and the route.
var (
	ownerlessPaths = []*regexp.Regexp{
		regexp.MustCompile(`^(/api/(?:models|datasets)/)([^/]+)(|/(?:refs|discussions|auth-check)|/(?:revision|tree|paths-info|commits|xet-read-token)/.+)$`),
		regexp.MustCompile(`^(/datasets/|/)([^/]+)(/(?:resolve|raw)/[^/]+/.+)$`),
	}
	paths = []*regexp.Regexp{
		regexp.MustCompile(`^(/api/(?:pull/)?(?:models?|datasets?)/)([^/]+/[^/]+)(|/.*)$`),
		regexp.MustCompile(`^(/datasets/|/)([^/]+/[^/]+)(/(?:resolve|raw)/[^/]+/.+)$`),
	}
	// readsRevision matches the routes that a download uses.
	readsRevision = regexp.MustCompile(`^/(?:(?:revision|tree|paths-info|commits|xet-read-token|resolve|raw)/.|auth-check$)`)
	// revisionIn captures the revision of a route. It ends at a slash only where a file's path may follow.
	revisionIn = regexp.MustCompile(`^/(?:(?:tree|resolve|raw)/([^/]+)|(?:revision|paths-info|commits|xet-read-token)/(.+))`)
)

// parse reports whether a request is for a route that a mirror serves, with names that the upstream could have.
func parse(r *http.Request) (request, bool) {
	path := r.URL.EscapedPath()
	owned, route, isOwned := parseOwned(r, path)
	if isOwned && readsRevision.MatchString(route) { // A repository may be named like a route, as org/raw is.
		return owned, true
	}
	for _, pattern := range ownerlessPaths {
		if m := pattern.FindStringSubmatch(path); m != nil && isName(m[2]) && !accounts.IsReserved(m[2]) {
			moved := m[1] + noOwner + "/" + m[2] + m[3]
			if r.URL.RawQuery != "" {
				moved += "?" + r.URL.RawQuery
			}
			return request{target: target{kind: kindOf(m[1]), name: m[2]}, moveTo: moved, isInfo: m[3] == ""}, true
		}
	}
	return owned, isOwned
}

// parseOwned is parse for a path whose name has an owner. It also returns the route that follows the name.
func parseOwned(r *http.Request, path string) (_ request, route string, ok bool) {
	for _, pattern := range paths {
		if m := pattern.FindStringSubmatch(path); m != nil {
			asked, ok := parseRoute(r, m[1], m[2], m[3])
			return asked, m[3], ok
		}
	}
	return request{}, "", false
}

func parseRoute(r *http.Request, start, inURL, route string) (request, bool) {
	out := request{target: target{kind: kindOf(start), name: strings.TrimPrefix(inURL, noOwner+"/")}, inURL: inURL, isInfo: route == ""}
	// These only read the repository that they name.
	posts := strings.HasPrefix(start, "/api/pull/") || strings.HasPrefix(route, "/paths-info/") || route == "/duplicate" || route == "/lfs-files/duplicate"
	if r.Method != http.MethodGet && r.Method != http.MethodHead && !posts || strings.HasPrefix(route, "/xet-write-token/") {
		out.refusal = api.ErrMirrorsAreReadOnly
	} else if route == "/refs" {
		out.refusal = api.Errorf(http.StatusNotImplemented, "this owner has no account here, and a mirror has only the revisions that were read, so it lists none")
	} else if strings.HasPrefix(route, "/commits/") && !r.URL.Query().Has("imports") {
		out.refusal = api.Errorf(http.StatusNotImplemented,
			"this owner has no account here, and a mirror lacks the upstream's history, so it lists no commits: a revision's info has its commit id")
	}
	var err error
	if m := revisionIn.FindStringSubmatch(route); m != nil {
		out.rev, err = url.PathUnescape(cmp.Or(m[1], m[2]))
	} else if route == "" || route == "/auth-check" || route == "/duplicate" {
		out.rev = "main"
	}
	if out.rev == refname.BranchPrefix+"main" {
		out.rev = "main"
	}
	owner, name, _ := strings.Cut(inURL, "/")
	named := (owner == noOwner || isName(owner) && !accounts.IsReserved(owner)) && isName(name)
	return out, named && err == nil && len(out.rev) <= mirrors.MaxRevisionName && !strings.Contains(out.rev, "..") && out.rev != "."
}

// kindOf reads a repository's type from the start of a path.
func kindOf(start string) repos.RepoType {
	if strings.Contains(start, "dataset") {
		return repos.Dataset
	}
	return repos.Model
}

func isName(name string) bool { return accounts.CheckName(name) == nil }
