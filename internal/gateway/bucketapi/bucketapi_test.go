package bucketapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/format/xet"
	"granary/internal/gateway/bucketapi"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

const anns, bobs = "/api/buckets/ann/runs", "/api/buckets/bob/runs"

// rig is a hub in which ann and bob each have a private bucket and a private model.
type rig struct {
	*hubtest.Hub
	ann, bob upload.Target
}

func newRig(t *testing.T) rig {
	h := hubtest.New(t)
	bucketOf := func(name string, user upload.Target) upload.Target {
		h.Want(200, name, "POST /api/buckets/me/runs", "{}")
		return upload.Target{User: user.User, Repo: ingesttest.Get(h.Rig, repos.GetRepo{Type: repos.Bucket, Name: name + "/runs"}).ID}
	}
	return rig{h, bucketOf("ann", h.Ann), bucketOf("bob", h.User("bob"))}
}

func (r rig) upload(to upload.Target, content string) files.FileInfo {
	return must.Get(r.PutBytes(r.T.Context(), to, []byte(content)))[0]
}

// save puts a file into ann's bucket.
func (r rig) save(path, content string) files.FileInfo {
	f := r.upload(r.ann, content)
	r.Want(200, "ann", "POST "+anns+"/batch", add(path, f.Hash))
	return f
}

func add(path string, hash xet.Hash) string {
	return fmt.Sprintf(`{"type":"addFile","path":%q,"xetHash":"%s","mtime":1700000000123}`+"\n", path, hash)
}

func copyFrom(kind, name string, hash xet.Hash) string {
	return fmt.Sprintf(`{"type":"copyFile","path":"copy","xetHash":"%s","sourceRepoType":%q,"sourceRepoId":%q}`+"\n", hash, kind, name)
}

func remove(path string) string { return fmt.Sprintf(`{"type":"deleteFile","path":%q}`+"\n", path) }

func duplicate(to string, hash xet.Hash) string {
	return fmt.Sprintf(`{"target":{"type":"model","name":%q},"files":[{"xetHash":"%s"}]}`, to, hash)
}

func commitOf(algo string, oid fmt.Stringer, size int64) string {
	return hubtest.Header + hubtest.Line("lfsFile", map[string]any{"path": "copy", "algo": algo, "oid": oid.String(), "size": size})
}

func TestKnowingAHashGivesNoAccess(t *testing.T) {
	r := newRig(t)
	secret, unknown := r.save("secret", "hidden"), xet.Hash{1}
	refusals := func(hash xet.Hash) string {
		return strings.ReplaceAll(r.Want(400, "bob", "POST "+bobs+"/batch", add("a", hash)).Body+
			r.Want(400, "bob", "POST "+bobs+"/batch", copyFrom("bucket", "bob/runs", hash)).Body+
			r.Want(400, "bob", "POST "+bobs+"/batch", copyFrom("model", "bob/model", hash)).Body+
			r.Want(404, "bob", "POST "+bobs+"/batch", copyFrom("bucket", "ann/runs", hash)).Body+
			r.Want(404, "bob", "POST "+anns+"/lfs-files/duplicate", duplicate("bob/model", hash)).Body+
			r.Want(200, "bob", "POST "+bobs+"/lfs-files/duplicate", duplicate("bob/model", hash)).Body+
			r.Want(400, "bob", "POST /api/models/bob/model/commit/main", commitOf("xet", hash, 1)).Body, hash.String(), "HASH")
	}
	if ofSecret, ofUnknown := refusals(secret.Hash), refusals(unknown); ofSecret != ofUnknown {
		t.Errorf("a stored file gets %s, and an unknown one %s", ofSecret, ofUnknown)
	}
	r.Want(400, "bob", "POST /api/models/bob/model/commit/main", commitOf("sha256", secret.SHA256, secret.Size))

	// Once the bucket is public its files may be copied, but not those that were deleted before, or never added.
	deleted, pending := r.save("deleted", "a mistake"), r.upload(r.ann, "not yet")
	r.Want(200, "ann", "POST "+anns+"/batch", remove("deleted"))
	r.Want(200, "ann", "PUT "+anns+"/settings", `{"private":false}`)
	r.Want(400, "bob", "POST "+bobs+"/batch", copyFrom("bucket", "ann/runs", deleted.Hash))
	r.Want(400, "bob", "POST "+bobs+"/batch", copyFrom("bucket", "ann/runs", pending.Hash))
	r.Want(200, "bob", "POST "+bobs+"/batch", copyFrom("bucket", "ann/runs", secret.Hash))
	r.Want(403, "bob", "POST "+anns+"/batch", remove("secret"))
	r.Want(403, "bob", "GET "+anns+"/xet-write-token", "")
}

func TestACopyToAModelMustHaveTheSizeThatItStates(t *testing.T) {
	r := newRig(t)
	f := r.save("best", "weights")
	r.Want(200, "ann", "POST "+anns+"/lfs-files/duplicate", duplicate("ann/model", f.Hash))
	r.Want(400, "ann", "POST "+hubtest.Model+"/commit/main", commitOf("xet", f.Hash, f.Size+1))
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main", commitOf("xet", f.Hash, f.Size))
	if got := r.Want(200, "ann", "GET /ann/model/resolve/main/copy", "").Body; got != "weights" {
		t.Errorf("got %q", got)
	}
}

func TestATokenForOneBucketCopiesFromNowhereElse(t *testing.T) {
	r := newRig(t)
	ingesttest.Do(r.Rig, repos.CreateScopedToken{Scope: []string{"buckets/ann/runs"},
		Token: accounts.CreateToken{By: r.ann.User, User: "ann", Hash: accounts.HashToken("job")}})
	inModel, inBucket := r.Push(r.Ann, []byte("outside")), r.save("a", "inside")
	r.Want(200, "job", "POST "+anns+"/batch", copyFrom("bucket", "ann/runs", inBucket.Hash))
	r.Want(404, "job", "POST "+anns+"/batch", copyFrom("model", "ann/model", inModel.Hash))
	r.Want(400, "job", "POST "+anns+"/batch", add("a", inModel.Hash))
}

func TestABadLineStopsTheClientAndDeletesNothing(t *testing.T) {
	r := newRig(t)
	hash := r.save("old", "kept").Hash
	for line, status := range map[string]int{
		"{": 400, "\xff": 400, `{"type":"moveFile","path":"a"}`: 400, `{"type":"addFile","path":"a"}`: 400,
		add("", hash): 400, add("/a", hash): 400, add("a/../b", hash): 400, add("a/", hash): 400, add("c:x", hash): 400,
		strings.Replace(add("a", hash), "1700000000123", "1e300", 1): 400,
		copyFrom("", "", hash):                          400,
		copyFrom("space", "ann/runs", hash):             404,
		add(strings.Repeat("a", 20_000), hash):          413,
		strings.Repeat(remove("a"), buckets.MaxChanges): 413,
	} {
		if a := r.Want(status, "ann", "POST "+anns+"/batch", remove("old")+line); a.Header.Get("X-Error-Code") != "" {
			t.Errorf("%.100q gets the code %s", line, a.Header.Get("X-Error-Code"))
		}
	}
	r.Want(200, "ann", "GET /buckets/ann/runs/resolve/old", "")
	r.Want(200, "ann", "POST "+anns+"/batch", "\ufeff"+strings.ReplaceAll(remove("old")+"\n"+remove("never there"), "\n", "\r\n"))
	r.Want(404, "ann", "GET /buckets/ann/runs/resolve/old", "")
}

func TestPagesKeepTheirPrefixAndListEachPathOnce(t *testing.T) {
	r := newRig(t)
	want := []string{"a b/%2F", "a b/c?d", "a b/e/f", "a b/ü"}
	for _, path := range append(want, "z") {
		r.save(path, "x")
	}
	got := hubtest.Pages[bucketapi.Entry](r.Hub, anns+"/tree/a%20b%2F?limit=1", func() { r.save("a b/!", "earlier") })
	if !slices.EqualFunc(got, want, func(e bucketapi.Entry, path string) bool {
		return e.Path == path && e.Mtime == "2023-11-14T22:13:20.123Z"
	}) {
		t.Errorf("got %+v", got)
	}
}

func TestABucketIsPublicOnlyIfItsCreatorSaysSo(t *testing.T) {
	r := newRig(t)
	r.Want(404, "bob", "GET "+anns, "")
	r.Want(403, "bob", "POST /api/buckets/ann/new", "{}")
	r.Want(200, "ann", "POST /api/buckets/ann/open", `{"visibility":"public"}`)
	r.Want(400, "ann", "POST /api/buckets/ann/open", `{"visibility":"private"}`) // after a 409 the client would go on to upload
	if got := hubtest.Decode[[]bucketapi.Info](r.Want(200, "bob", "GET /api/buckets/ann", "")); len(got) != 1 || got[0].ID != "ann/open" {
		t.Errorf("bob sees %+v", got)
	}
	r.Want(404, "bob", "GET /api/models/ann/open", "")
	r.Want(400, "ann", "PUT "+anns+"/settings", fmt.Sprintf(`{"private":false,"description":%q}`, strings.Repeat("x", 5000)))
	r.Want(404, "bob", "GET "+anns, "")
}

func TestADownloadIsNotResumedWithAnotherFile(t *testing.T) {
	r := newRig(t)
	const get = "GET /buckets/ann/runs/resolve/latest"
	r.save("latest", "first")
	r.Want(206, "ann", get, "", "Range", "bytes=2-")
	r.Want(200, "ann", "POST "+anns+"/batch", remove("latest"))
	r.save("latest", "other")
	r.Want(412, "ann", get, "", "Range", "bytes=2-")
	tag := r.Want(200, "ann", get, "").Header.Get("ETag")
	r.Want(206, "ann", get, "", "Range", "bytes=2-", "If-Range", tag)

	r.Want(200, "ann", "DELETE "+anns, "")
	r.Want(200, "ann", "POST "+anns, "{}")
	r.ann.Repo = ingesttest.Get(r.Rig, repos.GetRepo{Type: repos.Bucket, Name: "ann/runs"}).ID
	r.save("latest", "third")
	r.Want(412, "ann", get, "", "Range", "bytes=2-")
}

func TestNoNewAccountIsNamedMeAndAnOldOneKeepsItsBuckets(t *testing.T) {
	h := hubtest.Serve(ingesttest.NewAt(t, catalog.V5))
	h.User("ann")
	h.User("me")
	ingesttest.Do(h.Rig, catalog.RaiseVersion{To: catalog.V6})
	h.Want(200, "me", "POST /api/buckets/me/open", `{"visibility":"public"}`)
	if got := hubtest.Decode[[]bucketapi.Info](h.Want(200, "ann", "GET /api/buckets/Me", "")); len(got) != 1 || got[0].ID != "me/open" {
		t.Errorf("ann sees %+v", got)
	}
	r := catalogtest.New(t)
	catalogtest.Refuses(r, catalog.Invalid, accounts.AddAccount{By: r.Admin, Name: "Me", Kind: accounts.Organisation})
}

func TestABatchOrALookupWithNoBucketsNameCreatesNoBucket(t *testing.T) {
	r := newRig(t)
	r.Want(400, "ann", "POST /api/buckets/ann/batch", remove("a"))
	r.Want(400, "ann", "POST /api/buckets/ann/paths-info", `{"paths":["a"]}`)
	r.Want(404, "ann", "GET /api/buckets/ann/batch", "")
}

func TestTheRustClientsTimesAreInSeconds(t *testing.T) {
	r := newRig(t)
	line := add("w", r.upload(r.ann, "weights").Hash)
	for _, sent := range []string{strings.Replace(line, "1700000000123", "1700000000", 1), line} {
		r.Want(200, "ann", "POST "+anns+"/batch", sent, "User-Agent", "hf-hub/1.0.0")
		if listed := r.Want(200, "ann", "GET "+anns+"/tree", "").Body; !strings.Contains(listed, `"mtime":"2023-11-14T`) {
			t.Errorf("after %s the bucket lists %s", sent, listed)
		}
	}
}

func TestOnlyAnOwnerThatExistsHasAListOfBuckets(t *testing.T) {
	r := newRig(t)
	r.Want(404, "ann", "GET /api/buckets/runs", "")
	r.Want(200, "ann", "GET /api/buckets/admin", "")
}

func TestAFolderIsNoOlderThanItsFiles(t *testing.T) {
	r := newRig(t)
	r.save("step/a", "x")
	r.save("step/b", "y")
	folder := hubtest.Decode[[]bucketapi.Entry](r.Want(200, "ann", "GET "+anns+"/tree?recursive=false", ""))[0]
	if last := hubtest.Decode[[]bucketapi.Entry](r.Want(200, "ann", "GET "+anns+"/tree", ""))[1]; folder.UploadedAt < last.UploadedAt {
		t.Errorf("%+v is older than %+v", folder, last)
	}
}
