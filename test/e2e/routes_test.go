package e2e

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// outcome is what a route does for a scoped token that asks about something outside its scope.
type outcome int

const (
	refuses  outcome = iota // with 403 or 404, unlike for the user's full token
	omits                   // it answers, and leaves out what the full token is shown
	harmless                // it answers anyone, or answers nobody, and names nothing outside
	signedBy                // it takes no Hub token, but a signature from a route that refuses
)

// exceptions has the routes that do not refuse, or that need a request of their own to show it. Every other route must
// refuse the usual request, which names the outside repository in the path and in the body.
var exceptions = map[string]struct {
	outcome
	query, body string
}{
	"GET /api/models":                                        {outcome: omits},
	"GET /api/datasets":                                      {outcome: omits},
	"GET /api/buckets/{owner}":                               {outcome: omits},
	"GET /api/settings/repositories":                         {outcome: omits},
	"GET /api/organizations/{account}/settings/repositories": {outcome: omits},
	"GET /{$}":                    {outcome: omits},
	"GET /{owner}":                {outcome: omits},
	"GET /settings/space":         {outcome: omits},
	"GET /settings/audit":         {outcome: omits},
	"POST /api/granary/space":     {outcome: omits, body: `""`},
	"POST /api/granary/undo/list": {outcome: omits, body: `{}`},

	"POST /api/repos/create":                        {body: `{"name":"lab/new"}`},
	"POST /api/granary/accounts/private-by-default": {body: `{"name":"lab"}`},
	"POST /api/granary/reinstate":                   {body: `{"all":true}`},
	"POST /api/granary/republish":                   {body: `{"owner":"lab"}`},
	"POST /api/granary/members/list":                {body: `"lab"`},
	"POST /api/granary/groups/list":                 {body: `"lab"`},
	"POST /api/granary/tokens/list":                 {body: `"admin"`},
	"POST /api/granary/undo/apply":                  {body: `{"id":CHANGE}`},
	"POST /settings/tokens":                         {body: "name=wider&days=0"},
	"POST /settings/tokens/revoke":                  {body: "id=1"},
	"POST /settings/members/{account}":              {body: "user=admin&role=admin"},
	"POST /login/device":                            {body: "user_code=AAAA-BBBB-CCCC&answer=approve"},
	"GET /login/device/result":                      {query: "?user_code=AAAA-BBBB-CCCC"},

	"GET /api/whoami-v2":               {outcome: harmless},
	"GET /static/{file}":               {outcome: harmless},
	"GET /login":                       {outcome: harmless},
	"POST /login":                      {outcome: harmless},
	"POST /logout":                     {outcome: harmless},
	"GET /login/device":                {outcome: harmless},
	"POST /oauth/device":               {outcome: harmless},
	"POST /oauth/token":                {outcome: harmless},
	"POST /oauth/revoke":               {outcome: harmless},
	"POST /api/credentials/revoke":     {outcome: harmless},
	"POST /api/validate-yaml":          {outcome: harmless},
	"POST /login/provider":             {outcome: harmless, body: "link="},
	"GET /login/callback":              {outcome: harmless},
	"POST /api/xet/{era}/v1/telemetry": {outcome: harmless},

	"POST /api/xet/{era}/v1/xorbs/{prefix}/{hash}": {outcome: signedBy},
	"POST /api/xet/{era}/v1/patched/{hash}":        {outcome: signedBy},
	"POST /api/xet/{era}/v1/starts":                {outcome: signedBy},
	"POST /api/xet/{era}/v1/shards":                {outcome: signedBy},
	"POST /api/xet/{era}/v2/shards":                {outcome: signedBy},
	"GET /api/xet/{era}/v1/chunks/{prefix}/{hash}": {outcome: signedBy},
	"GET /api/xet/{era}/v1/reconstructions/{hash}": {outcome: signedBy},
	"GET /api/xet/{era}/v2/reconstructions/{hash}": {outcome: signedBy},
	"GET /api/xet/data/{bundle}":                   {outcome: signedBy},
	"PUT /api/lfs/upload":                          {outcome: signedBy},
	"POST /api/lfs/upload":                         {outcome: signedBy},
}

const usualBody = `{"type":"model","repo":"lab/outside","name":"lab/outside","fromRepo":"lab/outside","toRepo":"lab/outside",
	"org":"lab","user":"admin","role":"admin","target":{"name":"lab/outside"},"revision":"main","path":"README.md"}`

// routesOf lists the patterns that a gateway has logged, with those that delete a repository or a bucket last.
func routesOf(t *testing.T, c *cluster.Cluster) (patterns []string) {
	log, err := os.ReadFile(c.Log("gateway-0"))
	must(t, err)
	for _, m := range regexp.MustCompile(`serving a route.*pattern"?[=:]"?([^"\n]+)`).FindAllSubmatch(log, -1) {
		patterns = append(patterns, string(m[1]))
	}
	slices.Sort(patterns)
	last := []string{"DELETE /api/repos/delete", "DELETE /api/buckets/{owner}/{name}"}
	patterns = append(slices.DeleteFunc(patterns, func(p string) bool { return slices.Contains(last, p) }), last...)
	for pattern := range exceptions {
		if !slices.Contains(patterns, pattern) {
			t.Errorf("the gateway has no route %s", pattern)
		}
	}
	return slices.Compact(patterns)
}

// answer is enough to tell a refusal from any other failure.
type answer struct {
	status     int
	code, body string
}

func (a answer) String() string { return fmt.Sprintf("%d %s %.200q", a.status, a.code, a.body) }

func TestScopesAndDisablingBindOnEveryRoute(t *testing.T) {
	c, ctx := start(t, "--hosts=30", "--log-level=debug"), t.Context()
	full := scoped(t, c, "")
	granary(t, c, "org", "add", "lab")
	must(t, full.CreateRepo(ctx, "admin/own", true))
	must(t, full.CreateRepo(ctx, "admin/outside", true))
	for _, name := range []string{"lab/outside-deleted", "lab/outside-deleted-too"} { // The API undoes one, and the page the other.
		must(t, full.CreateRepo(ctx, name, true))
		must(t, full.DeleteRepo(ctx, name))
	}
	var deletion struct{ Changes []struct{ ID uint64 } }
	must(t, full.Do(ctx, full.API("", http.MethodPost, "/api/granary/undo/list", struct{}{}), stockmimic.JSON(&deletion)))
	_, err := c.Client(cluster.Current).Python(`from huggingface_hub import *
for kind in "model", "dataset":
    create_repo("lab/outside", repo_type=kind)
    upload_file(repo_id="lab/outside", repo_type=kind, path_in_repo="README.md", path_or_fileobj=b"Hello")
    create_discussion("lab/outside", "A question", repo_type=kind)
create_bucket("lab/outside")
batch_bucket_files("lab/outside", add=[(b"Hello", "README.md")])`)
	must(t, err)
	narrow, gone := scoped(t, c, "", "admin/own"), newTenant(t, c, "gone")
	granary(t, c, "user", "operator", "gone")
	granary(t, c, "user", "disable", "gone")

	wildcards := strings.NewReplacer("{owner}", "lab", "{account}", "lab", "{name}", "outside", "{type}", "model",
		"{rev}", "main", "{rev...}", "main", "{path...}", "README.md", "{num}", "1", "{$}", "",
		"undo/{id}", fmt.Sprint("undo/", deletion.Changes[1].ID))
	ask := func(pattern, token string) answer {
		method, path, ok := strings.Cut(pattern, " ")
		if !ok {
			method, path = http.MethodGet, pattern
		}
		e := exceptions[pattern]
		path = regexp.MustCompile(`{.*?}`).ReplaceAllString(wildcards.Replace(path), "x")
		body := strings.Replace(cmp.Or(e.body, usualBody), "CHANGE", fmt.Sprint(deletion.Changes[0].ID), 1)
		r, err := http.NewRequestWithContext(ctx, method, c.Endpoint+path+e.query, strings.NewReader(body))
		must(t, err)
		r.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
		if strings.Contains(body, "=") {
			r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		}
		resp, err := http.DefaultTransport.RoundTrip(r)
		must(t, err)
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		must(t, err)
		return answer{resp.StatusCode, resp.Header.Get("X-Error-Code"), string(text)}
	}

	routes, trail, got := routesOf(t, c), granary(t, c, "audit", "--user=admin"), map[string]answer{}
	for _, pattern := range routes {
		got[pattern] = ask(pattern, narrow.Token)
	}
	if now := granary(t, c, "audit", "--user=admin"); now != trail {
		t.Errorf("the scoped token changed something:\n%s", now)
	}
	tells := func(a answer) bool { return a.status < 400 && strings.Contains(a.body, "/outside") }
	for _, pattern := range routes {
		want := exceptions[pattern].outcome
		if strings.HasSuffix(pattern, "/") && !strings.Contains(pattern, " ") || slices.Contains([]string{"/api/models/{owner}", "/api/datasets/{owner}", "/api/buckets/{owner}"}, pattern) {
			want = harmless // it takes what no other route does
		}
		if a := ask(pattern, gone.Token); want < harmless && a.status != http.StatusUnauthorized {
			t.Errorf("%s gives a disabled operator %v", pattern, a)
		}
		a, control := got[pattern], ask(pattern, full.Token)
		ok := !tells(a)
		switch want {
		case refuses:
			ok = (a.status == 403 || a.status == 404) && (a.status != control.status || a.code != control.code)
		case omits:
			ok = ok && a.status == 200 && tells(control)
		case harmless:
			ok = ok && a.status == control.status
		case signedBy:
			ok = a.status >= 400 && a.status == control.status
		}
		if !ok {
			t.Errorf("%s gives the scoped token %v, and the full one %v", pattern, a, control)
		}
	}
	t.Log(len(routes), "routes")
}
