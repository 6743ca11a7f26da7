package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// hubRig is a catalog with one operator, whose files need no bundles.
type hubRig struct {
	t     testing.TB
	db    *pebble.DB
	now   time.Time
	sent  uint64
	admin UserID
	wrote int // bytes, by the last command
}

func newHubRig(t testing.TB) *hubRig {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), CacheSize: 64 << 20, Logger: quietPebble{pebble.DefaultLogger}})
	check(err)
	t.Cleanup(func() { db.Close() })
	r := &hubRig{t: t, db: db, now: time.Unix(1_800_000_000, 0)}
	hubDo(r, RaiseVersion{Latest})
	hubDo(r, Found{HashToken("admin")})
	r.admin = hubAsk(r, GetAccount{"admin"}).ID
	return r
}

func (r *hubRig) view() *View { return NewView(r.db) }

func hubTry[R any](r *hubRig, cmd Command[R]) (R, error) {
	r.sent++
	e := Entry{Request: NewRequest(cmd), After: r.view().Meta().Step, Time: r.now}
	binary.BigEndian.PutUint64(e.ID[:], r.sent)
	b := r.db.NewIndexedBatch()
	defer b.Close()
	var reply Reply
	check(Unmarshal(Machine{}.Apply(b, 0, Marshal(e)), &reply))
	r.wrote = b.Len()
	check(b.Commit(pebble.NoSync))
	return Result[R](reply)
}

func hubDo[R any](r *hubRig, cmd Command[R]) R {
	r.t.Helper()
	out, err := hubTry(r, cmd)
	if err != nil {
		r.t.Fatalf("%T: %v", cmd, err)
	}
	return out
}

func hubRefuses[R any](r *hubRig, code Code, cmd Command[R]) {
	r.t.Helper()
	if _, err := hubTry(r, cmd); CodeOf(err) != code {
		r.t.Fatalf("%T: got %q (%v), want %q", cmd, CodeOf(err), err, code)
	}
}

func hubAsk[R any](r *hubRig, q Query[R]) R {
	r.t.Helper()
	out, err := Result[R](Answer(r.view(), NewRequest(q)))
	if err != nil {
		r.t.Fatalf("%T: %v", q, err)
	}
	return out
}

func (r *hubRig) repo(name string) RepoID {
	return hubDo(r, CreateRepo{User: r.admin, Type: Model, Name: name}).ID
}

func (r *hubRig) user(name string) UserID {
	return hubDo(r, AddAccount{By: r.admin, Name: name, Kind: Person}).ID
}

// put returns the change that puts content at a path, and uploads it if need be.
func (r *hubRig) put(repo RepoID, path string, kind EntryKind, content string) Change {
	if kind == Inline {
		return Change{Path: path, Kind: Inline, Content: []byte(content)}
	}
	info := FileInfo{SHA256: sha256.Sum256([]byte(content)), Hash: sha256.Sum256([]byte("xet" + content)), Size: int64(len(content))}
	hubDo(r, RecordFiles{repo, r.admin, []File{{FileInfo: info}}})
	return Change{Path: path, Kind: kind, SHA256: info.SHA256, Oid: BlobOid([]byte(content)), Size: info.Size}
}

func (r *hubRig) commit(repo RepoID, changes ...Change) Oid {
	r.t.Helper()
	return hubDo(r, MakeCommit{User: r.admin, Repo: repo, Summary: "change", Changes: changes}).ID
}

// list reads a whole tree, a page at a time.
func (r *hubRig) list(repo RepoID, root PageID, limit int) (all []TreeEntry) {
	for q := (ListTree{Repo: repo, Root: root, Recursive: true, Limit: limit}); ; {
		page := hubAsk(r, q)
		if all, q.After = append(all, page.Entries...), page.Next; page.Next == "" {
			return all
		}
	}
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}
