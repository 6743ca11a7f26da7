package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/format/patch"
	"granary/test/cluster"
)

// scoped is the admin, who is an operator too, with a token of the given scope.
func scoped(t *testing.T, c *cluster.Cluster, repo string, scope ...string) tenant {
	args := []string{"token", "create", "admin"}
	for _, s := range scope {
		args = append(args, "--scope", s)
	}
	return tenant{&stockmimic.Client{Endpoint: c.Endpoint, Token: granary(t, c, args...)}, t, repo}
}

func (u tenant) call(method, path string, in any) (string, error) {
	body, err := u.send(u.API("", method, path, in))
	return string(body), err
}

func (u tenant) move(from, to string) error {
	_, err := u.call(http.MethodPost, "/api/repos/move", map[string]string{"fromRepo": from, "toRepo": to})
	return err
}

func TestAScopedTokenReachesNothingElse(t *testing.T) {
	c, ctx := start(t, "--hosts=30"), t.Context()
	full := scoped(t, c, "lab/private")
	granary(t, c, "user", "add", "bob")
	granary(t, c, "org", "add", "lab")
	must(t, full.CreateRepo(ctx, "lab/private", true))
	must(t, full.CreateRepo(ctx, "lab/public", false))
	must(t, full.CreateRepo(ctx, "lab/deleted", false))
	must(t, full.DeleteRepo(ctx, "lab/deleted"))
	must(t, full.CreateRepo(ctx, "lab/own", true))
	u := scoped(t, c, "lab/own", "lab/own")

	largeData, smallData, pendingData := noise(1, mib), noise(2, 4<<10), noise(3, mib)
	full.push(full.repo, stockmimic.Bytes("large.bin", largeData))
	private := full.push(full.repo, stockmimic.Bytes("small.bin", smallData))
	public := full.push("lab/public", stockmimic.Bytes("large.bin", noise(4, mib)))
	pending, err := full.Upload(ctx, full.repo, []stockmimic.Source{stockmimic.Bytes("pending.bin", pendingData)})
	must(t, err)
	secrets := []secret{describe(t, private, "large.bin", largeData), describe(t, private, "small.bin", smallData), describe(t, public, "large.bin", noise(4, mib))}

	// In its scope, the stock client and granary pull work as ever, under the user's name.
	client, weights := c.Client(cluster.Current), newCheckpoint(t, 2*mib, 1)
	client.Token = u.Token
	must(t, upload(client, u.repo, weights))
	must(t, download(client, u.repo, weights))
	_, err = client.Pull(u.repo)
	must(t, err)
	git := newGitUser(t, u.Token)
	git.run(".", "clone", c.Endpoint+"/"+u.repo, "own")
	if author := git.run("own", "log", "-1", "--format=%an"); author != "admin" {
		t.Errorf("its commit is by %q", author)
	}
	own := describe(t, u.push(u.repo, stockmimic.Bytes("own.bin", noise(5, mib))), "own.bin", noise(5, mib))

	// Each request works with the full token, and finds no repository with the scoped one.
	type object = map[string]any
	for _, outside := range []struct {
		repo string
		file secret
	}{{"lab/private", secrets[0]}, {"lab/public", secrets[2]}} {
		repo, sum := outside.repo, outside.file.LFS.OID
		for _, r := range []struct {
			method, path string
			body         any
		}{
			{"GET", "/api/models/R", nil}, {"GET", "/api/models/R/tree/main", nil}, {"GET", "/api/models/R/commits/main", nil},
			{"GET", "/R/resolve/main/large.bin", nil}, {"GET", "/R/raw/main/large.bin", nil},
			{"GET", "/api/models/R/xet-read-token/main", nil}, {"GET", "/api/models/R/xet-write-token/main?create_pr=1", nil},
			{"GET", "/R.git/info/refs?service=git-upload-pack", nil}, {"GET", "/R.git/info/lfs/objects/" + sum, nil},
			{"POST", "/R.git/info/lfs/objects/batch", object{"operation": "upload", "objects": []object{}}},
			{"GET", "/api/pull/model/R/recipes?files=" + sum, nil}, {"GET", "/api/pull/model/R/had/" + sum[:40], nil},
			{"GET", "/api/pull/model/R/lost/" + sum, nil}, {"GET", "/R", nil}, {"GET", "/R/tree/main", nil},
			{"POST", "/api/models/R/discussions", object{"title": "A question"}}, {"POST", "/api/models/R/tag/main", object{"tag": "v1"}},
			{"POST", "/api/models/R/duplicate", object{"repository": "admin/" + path.Base(repo)}},
			{"POST", "/api/models/lab/own/lfs-files/duplicate", object{"target": object{"name": repo}}},
			{"POST", "/api/granary/audit", object{"type": "model", "repo": repo}},
			{"POST", "/api/granary/retain", object{"type": "model", "repo": repo}},
			{"POST", "/api/granary/protections/list", object{"type": "model", "repo": repo}},
		} {
			url := strings.Replace(r.path, "/R", "/"+repo, 1)
			if _, err := u.call(r.method, url, r.body); hubapi.Status(err) != http.StatusNotFound {
				t.Errorf("%s %s with the scoped token: %v", r.method, url, err)
			}
			if _, err := full.call(r.method, url, r.body); err != nil {
				t.Errorf("%s %s with the full token: %v", r.method, url, err)
			}
		}
	}
	for _, line := range []string{
		"status", "user list", "user add eve", "user disable bob", "org members lab", "org add-member lab bob", "org default lab private",
		"token create admin", "token create admin --scope lab/own", "token list admin", "inspect lab/private large.bin",
		"warm lab/private", "retain lab --last 1", "protect add lab --tag v*", "quota lab 1TB", "undelete lab/deleted",
	} {
		if out, err := c.GranaryAs(u.Token, strings.Fields(line)...); err == nil {
			t.Errorf("the scoped token may run %s: %s", line, out)
		}
		if line != "undelete lab/deleted" {
			granary(t, c, strings.Fields(line)...)
		}
	}
	must(t, u.DeleteRepo(ctx, u.repo))
	_, err = c.GranaryAs(u.Token, "undelete", u.repo, "--as", "lab/other")
	refused(t, err, "may not")
	_, err = c.GranaryAs(u.Token, "undelete", u.repo)
	must(t, err)
	refused(t, u.CreateRepo(ctx, "lab/new", true), "may not create")
	refused(t, u.move(u.repo, "admin/taken"), "may not create")
	browser := newVisitor(t)
	browser.visit(200, c.Endpoint+"/login", "token", u.Token)
	browser.visit(403, c.Endpoint+"/login/device", "user_code", "AAAA-BBBB-CCCC", "access", "write", "answer", "approve")
	browser.visit(403, c.Endpoint+"/settings/tokens", "name", "wider", "days", "0")
	_, err = u.call(http.MethodGet, "/api/organizations/lab/members", nil)
	refused(t, err, "only the organisations in its scope")

	// No listing names another repository.
	others := regexp.MustCompile(`(lab|admin)/(private|public|deleted)`)
	for _, listing := range []string{"/api/models", "/api/models?search=p", "/api/organizations/lab/settings/repositories",
		"/", "/lab", "/settings/space", "/settings/audit", "space", "audit --json", "undo list"} {
		shown := func(who tenant) string {
			out, err := who.call(http.MethodGet, "/"+strings.TrimPrefix(listing, "/"), nil)
			if listing[0] != '/' {
				out, err = c.GranaryAs(who.Token, strings.Fields(listing)...)
			}
			must(t, err)
			return others.FindString(out)
		}
		if leaked, seen := shown(u), shown(full); leaked != "" || seen == "" {
			t.Errorf("%s shows the scoped token %q, and the full one %q", listing, leaked, seen)
		}
	}

	// It cannot build on other repositories' files, even those that its own user has uploaded.
	full.repo = "admin/second"
	must(t, full.CreateRepo(ctx, full.repo, true))
	for _, s := range secrets {
		knows := func(who tenant) []bool {
			answer, _ := who.cas(http.MethodGet, "/v1/chunks/default/"+s.chunks[0].String(), nil)
			recipe, err := who.call(http.MethodGet, "/api/pull/model/"+who.repo+"/recipes?held=true&outline=true&files="+s.LFS.OID, nil)
			must(t, err)
			object, err := who.LFSBatch(ctx, who.repo, "upload", s.LFS.OID, s.Size)
			must(t, err)
			bundle := s.file.Terms[0].Bundle
			return []bool{bytes.Contains(answer, bundle[:]), strings.Contains(recipe, string(bundle[:8])), object.Actions["upload"].Href == "", who.obtains(s)}
		}
		if got := knows(u); slices.Contains(got, true) {
			t.Errorf("%s: the scoped token's dedup, recipe, LFS and commit find it: %v", s.Path, got)
		}
		if got := knows(full); slices.Contains(got, false) {
			t.Errorf("%s: the full token's dedup, recipe, LFS and commit: %v", s.Path, got)
		}
	}
	if small := secrets[1]; u.obtains(small, small.file) {
		t.Error("the scoped token obtained a bundle of one chunk by its hash")
	}
	for who, found := range map[tenant]bool{u: false, full: true} {
		object, err := who.LFSBatch(ctx, who.repo, "upload", pending[0].SHA256, pending[0].Size)
		must(t, err)
		if (object.Actions["upload"].Href == "") != found {
			t.Errorf("in %s, the user's uncommitted upload is found: %v", who.repo, !found)
		}
		_, err = who.call(http.MethodGet, fmt.Sprintf("/api/pull/model/lab/own/patch/1/%s?%s", own.LFS.OID, patch.Request{{Len: 1000, Kind: patch.Bytes, Base: secrets[0].LFS.OID}}.Query()), nil)
		if (err == nil) != found || !found && hubapi.Status(err) != http.StatusGone {
			t.Errorf("in %s, a patch from another repository's file: %v", who.repo, err)
		}
	}
}

func TestAScopeFollowsRepositoriesAndNotNames(t *testing.T) {
	c, ctx := start(t, "--hosts=30", "--anonymous-read"), t.Context()
	full := scoped(t, c, "")
	granary(t, c, "org", "add", "lab")
	for _, repo := range []string{"lab/model", "lab/other", "admin/secret"} {
		must(t, full.CreateRepo(ctx, repo, true))
	}
	must(t, full.CreateRepo(ctx, "admin/open", false))
	for _, scope := range []string{"lab/missing", "nobody", "datasets/lab/model", "lab/"} {
		_, err := c.Granary("token", "create", "admin", "--scope", scope)
		refused(t, err, "there is no")
	}
	refused(t, errOf(c.Granary("token", "create", "admin", "--scope", "")), "is empty")
	browser := newVisitor(t)
	browser.visit(200, c.Endpoint+"/login", "token", c.Token)
	page := browser.visit(200, c.Endpoint+"/settings/tokens", "name", "fleet", "days", "0", "access", "read", "scope", " lab/model ")
	one := tenant{&stockmimic.Client{Endpoint: c.Gateways()[1], Token: regexp.MustCompile(`hf_\w{30,}`).FindString(page)}, t, ""}
	lab := scoped(t, c, "", "lab")
	sees := func(wantOne, wantLab string) {
		t.Helper()
		if one.listed() != wantOne || lab.listed() != wantLab {
			t.Fatalf("the tokens see %q and %q, want %q and %q", one.listed(), lab.listed(), wantOne, wantLab)
		}
	}
	sees("lab/model", "lab/model lab/other")
	refused(t, one.DeleteRepo(ctx, "lab/model"), "read-only")

	must(t, lab.move("lab/model", "lab/renamed"))
	must(t, lab.CreateRepo(ctx, "lab/model", true))
	sees("lab/renamed", "lab/model lab/other lab/renamed")
	refused(t, lab.move("lab/renamed", "admin/renamed"), "may not create")
	refused(t, lab.move("admin/secret", "lab/secret"), "not found")

	// A download that has begun stops when its repository leaves the scope.
	entry := describe(t, lab.push("lab/renamed", stockmimic.Bytes("a.bin", noise(1, mib))), "a.bin", noise(1, mib))
	grant, err := lab.Grant(ctx, "lab/renamed", "read", "main")
	must(t, err)
	plan := stockmimic.Request{Method: http.MethodGet, URL: grant.CasURL + "/v2/reconstructions/" + entry.XetHash, Token: grant.AccessToken}
	_, err = lab.send(plan)
	must(t, err)
	must(t, full.move("lab/renamed", "admin/renamed"))
	_, err = lab.send(plan)
	refused(t, err, "not found")
	sees("admin/renamed", "lab/model lab/other")
	if list := granary(t, c, "token", "list", "admin"); !strings.Contains(list, "admin/renamed") {
		t.Errorf("the list lacks the scope's present name:\n%s", list)
	}
	must(t, full.DeleteRepo(ctx, "admin/renamed"))
	must(t, full.CreateRepo(ctx, "admin/renamed", true))
	sees("", "lab/model lab/other")

	// Outside its scope it is a caller with no token, whom this hub lets read public repositories.
	weights, client := newCheckpoint(t, mib, 1), c.Client(cluster.Current)
	push(t, c, "admin/open", weights)
	client.Token = lab.Token
	must(t, download(client, "admin/open", weights))
	_, err = client.Pull("admin/open", "--local-dir", t.TempDir())
	must(t, err)
	_, err = lab.call(http.MethodPost, "/api/models/admin/open/discussions", map[string]string{"title": "A question"})
	refused(t, err, "outside the token's scope")
	_, err = lab.Grant(ctx, "admin/open", "write", "main")
	refused(t, err, "outside the token's scope")

	// An owner's scope does not manage the owner's members, and ends with its user.
	_, err = c.GranaryAs(lab.Token, "org", "remove-member", "lab", "admin")
	refused(t, err, "only an admin")
	granary(t, c, "org", "remove-member", "lab", "admin")
	sees("", "")
	audited(t, c, "admin token.create", "admin repo.move")
}

// An upload to an empty repository is offered the files of those that its user has used last.
func TestAScopedTokenIsOfferedOnlySourcesInItsScope(t *testing.T) {
	c, ctx := start(t, "--hosts=30"), t.Context()
	granary(t, c, "org", "add", "lab")
	full, lab, data := scoped(t, c, "lab/empty"), scoped(t, c, "lab/empty", "lab"), noise(1, 33*mib)
	must(t, full.CreateRepo(ctx, "lab/empty", true))
	must(t, full.CreateRepo(ctx, "lab/base", true))
	source := describe(t, full.push("lab/base", stockmimic.Bytes("w.bin", data)), "w.bin", data)
	offered := func(who tenant) bool {
		answer, _ := who.cas(http.MethodGet, "/v1/chunks/default/"+strings.Repeat("ab", 32), nil)
		return bytes.Contains(answer, source.file.Terms[0].Bundle[:])
	}
	other := scoped(t, c, "lab/empty", "lab")
	for _, who := range []tenant{lab, other} {
		_, err := who.call(http.MethodGet, "/api/pull/model/lab/base/recipes?files="+source.LFS.OID, nil)
		must(t, err)
	}
	if !offered(lab) || offered(scoped(t, c, "lab/empty", "lab/empty")) {
		t.Error("only the token whose scope has the source must be offered it")
	}
	must(t, full.move("lab/base", "admin/base"))
	if !offered(full) || offered(other) {
		t.Error("once it has left the scope, only the full token must be offered it")
	}

	// An import is bound at both ends.
	importAs := func(reader, writer tenant, to string) error {
		cmd := exec.CommandContext(ctx, c.Program(), "import", "admin/base", "--from", c.Gateways()[1], "--to", to)
		cmd.Env = []string{"HF_ENDPOINT=" + c.Endpoint, "HF_TOKEN=" + writer.Token, "GRANARY_SOURCE_TOKEN=" + reader.Token, "HOME=" + t.TempDir()}
		_, err := cluster.Output(cmd)
		return err
	}
	refused(t, importAs(lab, full, "lab/copy"), "not found")
	refused(t, importAs(full, lab, "admin/copy"), "may not create")
	must(t, importAs(full, lab, "lab/copy"))
}
