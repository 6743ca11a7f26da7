package hub_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/rpc"
)

// pausing is a second gateway of the hub. It calls before ahead of each request to the catalog that names the operation,
// with the number of that request.
func pausing(r *hubtest.Hub, op string, before func(n int32)) *hubtest.Hub {
	var seen atomic.Int32
	control := r.Control.Serve(r.T, "control-0", http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		if bytes.Contains(body, []byte(op)) {
			before(seen.Add(1))
		}
		req.Body = io.NopCloser(bytes.NewReader(body))
		r.Control.Mux.ServeHTTP(w, req)
	}))
	base := *r.Rig
	base.Cluster = remotetest.Dial(r.T, rpc.NewClient(r.Control.Secret, "gateway-1"), control)
	return hubtest.Serve(&base)
}

func TestADownloadWhoseCommitIsReleasedGoesByTheRevision(t *testing.T) {
	for _, op := range []string{"Stat", "GetFile", "GetBlob"} {
		for _, deleted := range []bool{true, false} {
			t.Run(fmt.Sprint(op, " deleted=", deleted), func(t *testing.T) {
				r := hubtest.New(t)
				put := func(content string) {
					r.Want(200, "ann", "POST "+hubtest.Model+"/commit/side", hubtest.Header+hubtest.File("f", []byte(content)))
				}
				r.Want(200, "ann", "POST "+hubtest.Model+"/branch/side", "{}")
				if op == "GetFile" {
					r.PutLarge("side", "f", r.Upload("old"))
				} else {
					put("old")
				}
				slow := pausing(r, op, func(n int32) {
					switch {
					case n > 1:
					case deleted:
						r.Want(200, "ann", "DELETE "+hubtest.Model+"/branch/side", "")
						ingesttest.Do(r.Rig, trash.Reclaim{User: r.Ann.User, Repo: r.Ann.Repo})
					default:
						put("new")
						r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/side", "{}")
					}
				})
				got := must.Get(slow.Send("ann", "GET "+hubtest.Model[len("/api/models"):]+"/resolve/side/f", ""))
				if deleted && (got.StatusCode != 404 || got.Header.Get("X-Error-Code") != "RevisionNotFound") || !deleted && got.Body != "new" {
					t.Errorf("it got %d: %s", got.StatusCode, got.Body)
				}
			})
		}
	}
}

func TestAListingWhoseCommitIsReleasedGoesByTheRevision(t *testing.T) {
	for _, c := range []struct{ op, request, body, want string }{
		{"ListTree", "GET /tree/main", "", `"a"`},
		{"GetPaths", "POST /paths-info/main", "paths=a", `"a"`},
		{"History", "GET /commits/main", "", "Squash main"},
		{"ListTree", "GET /revision/main", "", `"a"`},
	} {
		t.Run(c.request, func(t *testing.T) {
			r := hubtest.New(t)
			r.CommitLines(hubtest.File("b", []byte("old")))
			slow := pausing(r, c.op, func(n int32) {
				if n == 1 {
					r.CommitLines(hubtest.File("a", []byte("new")))
					r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", "{}")
				}
			})
			got := must.Get(slow.Send("ann", strings.Replace(c.request, " ", " "+hubtest.Model, 1), c.body))
			if got.StatusCode != 200 || !strings.Contains(got.Body, c.want) {
				t.Errorf("it got %d: %s", got.StatusCode, got.Body)
			}
		})
	}
}

func TestASquashWaitsForAnUndoAndReportsItsFiles(t *testing.T) {
	r := hubtest.New(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/side", "{}")
	for i := range 5 {
		lines := hubtest.Header
		for j := range 200 {
			lines += hubtest.File(fmt.Sprint(i, "/", j), fmt.Append(nil, i, " ", j))
		}
		r.Want(200, "ann", "POST "+hubtest.Model+"/commit/side", lines)
	}
	r.Want(200, "ann", "DELETE "+hubtest.Model+"/branch/side", "")
	for ingesttest.Do(r.Rig, trash.Reclaim{User: r.Ann.User, Repo: r.Ann.Repo}).More {
		continue
	}
	undo := undoing.Undo{User: r.Ann.User, Repo: r.Ann.Repo, ID: ingesttest.Get(r.Rig, trash.ListUndoable{User: r.Ann.User}).Changes[0].ID}
	r.PutLarge("main", "w.bin", r.Upload("first"))
	r.PutLarge("main", "w.bin", r.Upload("second"))
	// The undo begins between the squash's first Reclaim and its second, and ends before its third.
	slow := pausing(r, "Reclaim", func(n int32) {
		if n == 2 && ingesttest.Do(r.Rig, undo).Done {
			t.Error("the undo took only one step")
		}
		for n == 3 && !ingesttest.Do(r.Rig, undo).Done {
			continue
		}
	})
	freed := slow.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", "{}")
	if got := hubtest.Decode[struct{ FreedFiles, FreedBytes int }](freed); got.FreedFiles != 1 || got.FreedBytes != len("first") {
		t.Errorf("it reports %s", freed.Body)
	}
}

func TestAReadThatStartsAgainIsRefusedIfItsAccessHasEnded(t *testing.T) {
	for op, request := range map[string]string{
		"Stat":     "GET " + hubtest.Model[len("/api/models"):] + "/resolve/main/a",
		"GetBlob":  "GET " + hubtest.Model[len("/api/models"):] + "/resolve/main/a",
		"ListTree": "GET " + hubtest.Model + "/tree/main",
	} {
		t.Run(op, func(t *testing.T) {
			r := hubtest.New(t)
			r.CommitLines(hubtest.File("a", []byte("old")))
			token := accounts.HashToken("reader")
			ingesttest.Do(r.Rig, accounts.CreateToken{By: r.Ann.User, User: "ann", Name: "reader", Hash: token})
			slow := pausing(r, op, func(n int32) {
				if n == 1 {
					ingesttest.Do(r.Rig, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{token}})
					r.CommitLines(hubtest.File("a", []byte("secret")))
					r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", "{}")
				}
			})
			if got := must.Get(slow.Send("reader", request, "")); got.StatusCode != 401 {
				t.Errorf("it got %d: %s", got.StatusCode, got.Body)
			}
		})
	}
}

func TestAReadShowsNothingThatWasMadeAfterItsAccessEnded(t *testing.T) {
	for loss, lose := range map[string]func(*hubtest.Hub){
		"revoked": func(r *hubtest.Hub) {
			ingesttest.Do(r.Rig, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("eve")}})
		},
		"made private": func(r *hubtest.Hub) { r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"private":true}`) },
		"another's":    func(r *hubtest.Hub) { r.Want(200, "eve", "DELETE /api/repos/delete", `{"name":"model"}`) },
	} {
		for _, c := range []struct{ op, request, body string }{
			{"ListRefs", "GET " + hubtest.Model + "/refs", ""},
			{"ListDiscussions", "GET " + hubtest.Model + "/discussions", ""},
			{"Resolve", "POST " + hubtest.Model + "/paths-info/main", "paths=secret"},
			{"Resolve", "GET /api/models?author=ann&full=1", ""},
		} {
			t.Run(loss+" "+c.request, func(t *testing.T) {
				r := hubtest.New(t)
				r.User("eve")
				r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"private":false}`)
				slow := pausing(r, c.op, func(n int32) {
					if n == 1 {
						lose(r)
						r.CommitLines(hubtest.File("secret", nil))
						r.Want(200, "ann", "POST "+hubtest.Model+"/branch/secret", "{}")
						r.Want(200, "ann", "POST "+hubtest.Model+"/discussions", `{"title":"secret"}`)
					}
				})
				got := must.Get(slow.Send("eve", c.request, c.body))
				// A search describes each repository as it was when it was found.
				want := loss == "another's" && !strings.Contains(c.request, "author=")
				if strings.Contains(got.Body, "secret") != want || got.StatusCode >= 500 {
					t.Errorf("it got %d: %s", got.StatusCode, got.Body)
				}
			})
		}
	}
}
