// Package catalogtest runs commands and queries on a catalog in memory, for tests.
package catalogtest

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	_ "granary/internal/catalog/complete" // the machine needs every operation
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// Rig is a catalog in memory with one operator, Admin. The files that Put records have no bundles, so a test needs no nodes.
type Rig struct {
	T     testing.TB
	DB    *pebble.DB
	Now   time.Time
	Sent  uint64
	Admin catalog.UserID
	Wrote int // bytes, by the last command
}

func New(t testing.TB) *Rig { return NewAt(t, catalog.Latest) }

// NewAt is New for a cluster of the given version.
func NewAt(t testing.TB, version catalog.Version) *Rig {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), CacheSize: 64 << 20, Logger: quietPebble{pebble.DefaultLogger}})
	must.Do(err)
	t.Cleanup(func() { db.Close() })
	r := &Rig{T: t, DB: db, Now: time.Unix(1_800_000_000, 0)}
	Do(r, catalog.RaiseVersion{To: version})
	Do(r, accounts.Found{Token: accounts.HashToken("admin")})
	r.Admin = Ask(r, accounts.GetAccount{Name: "admin"}).ID
	return r
}

func (r *Rig) View() *catalog.View { return catalog.NewView(r.DB) }

func Try[R any](r *Rig, cmd catalog.Command[R]) (R, error) {
	r.Sent++
	e := catalog.Entry{Request: catalog.NewRequest(cmd), After: r.View().Meta().LastCommand, Time: r.Now}
	binary.BigEndian.PutUint64(e.ID[:], r.Sent)
	b := r.DB.NewIndexedBatch()
	defer b.Close()
	var reply catalog.Reply
	must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
	r.Wrote = b.Len()
	must.Do(b.Commit(pebble.NoSync))
	return catalog.Result[R](reply)
}

func Do[R any](r *Rig, cmd catalog.Command[R]) R {
	r.T.Helper()
	out, err := Try(r, cmd)
	if err != nil {
		r.T.Fatalf("%T: %v", cmd, err)
	}
	return out
}

func Refuses[R any](r *Rig, code catalog.Code, cmd catalog.Command[R]) {
	r.T.Helper()
	if _, err := Try(r, cmd); catalog.CodeOf(err) != code {
		r.T.Fatalf("%T: got %q (%v), want %q", cmd, catalog.CodeOf(err), err, code)
	}
}

func Ask[R any](r *Rig, q catalog.Query[R]) R {
	r.T.Helper()
	out, err := catalog.Result[R](catalog.Answer(r.View(), catalog.NewRequest(q)))
	if err != nil {
		r.T.Fatalf("%T: %v", q, err)
	}
	return out
}

func (r *Rig) NewRepo(name string) catalog.RepoID {
	return Do(r, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: name}).ID
}

func (r *Rig) NewUser(name string) catalog.UserID {
	return Do(r, accounts.AddAccount{By: r.Admin, Name: name, Kind: accounts.Person}).ID
}

// Put returns the change that puts content at a path, and uploads it if need be.
func (r *Rig) Put(repo catalog.RepoID, path string, kind trees.EntryKind, content string) trees.Change {
	if kind == trees.Inline {
		return trees.Change{Path: path, Kind: trees.Inline, Content: []byte(content)}
	}
	info := files.FileInfo{SHA256: sha256.Sum256([]byte(content)), Hash: sha256.Sum256([]byte("xet" + content)), Size: int64(len(content))}
	Do(r, files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{{FileInfo: info}}})
	return trees.Change{Path: path, Kind: kind, SHA256: info.SHA256, Oid: gitobj.BlobOid([]byte(content)), Size: info.Size}
}

func (r *Rig) Commit(repo catalog.RepoID, changes ...trees.Change) gitobj.Oid {
	r.T.Helper()
	return Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "change", Changes: changes}).ID
}

// List reads a whole tree, a page at a time.
func (r *Rig) List(repo catalog.RepoID, root trees.PageID, limit int) (all []trees.TreeEntry) {
	for q := (browsing.ListTree{Repo: repo, Root: root, Recursive: true, Limit: limit}); ; {
		page := Ask(r, q)
		all, q.After = append(all, page.Entries...), page.Next
		if page.Next == "" {
			return all
		}
	}
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}
