package retention_test

import (
	"context"
	"crypto/sha256"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/retention"
	"granary/internal/format/checkpoint"
	"granary/internal/must"
)

// examine knows a file by its content: "cut" is cut short, "out" cannot be read, and "two" names two shards.
func examine(_ context.Context, _ catalog.RepoID, files []retention.File) map[retention.File]checkpoint.Finding {
	found := map[retention.File]checkpoint.Finding{}
	for _, f := range files {
		switch [sha256.Size]byte(f.SHA256) {
		case sha256.Sum256([]byte("out")):
		case sha256.Sum256([]byte("two")):
			found[f] = checkpoint.Finding{Shards: []string{"__0_0.distcp", "__1_0.distcp"}}
		default:
			found[f] = checkpoint.Finding{Cut: f.SHA256 == sha256.Sum256([]byte("cut"))}
		}
	}
	return found
}

func TestOnlySavesWhoseBytesAreCompleteCount(t *testing.T) {
	for name, c := range map[string]struct{ commits, takes string }{
		"sound files":                  {"m.pt=1st, m.pt=2nd, m.pt=3rd", "1st 2nd"},
		"a cut file":                   {"m.pt=1st, m.pt=2nd, m.pt=cut", "1st"},
		"a tag on it":                  {"m.pt=1st, m.pt=2nd, m.pt=cut, !t", "1st"},
		"a small file that is empty":   {"m.pt=1" + strings.Repeat("w", 999) + " n.pkl=n, m.pt=2" + strings.Repeat("w", 999) + " n.pkl:", ""},
		"a file that cannot be read":   {"m.pt=1st, m.pt=2nd, m.pt=out", "1st"},
		"the state after cut weights":  {"m.pt=1st, o.bin=o1, m.pt=cut, o.bin=o2, m.pt=3rd", ""},
		"a new rank that never writes": {".metadata=one __0_0.distcp=1, .metadata=two __0_0.distcp=2, __0_0.distcp=3, __0_0.distcp=4", ""},
	} {
		x := retention.Expiry{Rule: policies.Rule{Last: 1}, Examine: examine}
		if taken := takenAfter(t, x, strings.Split(c.commits, ",")); taken != c.takes {
			t.Errorf("%s: it takes %q, want %q", name, taken, c.takes)
		}
	}
}

func TestAFindingThatIsKeptIsNotReadAgain(t *testing.T) {
	r := catalogtest.New(t)
	id := r.NewRepo("admin/run")
	history(r, id, strings.Split("m.pt=1st, m.pt=2nd, m.pt=cut", ","))
	plan := func() (taken int, unread string) {
		repo, _ := repos.ByID(r.View(), id)
		hostsAreDown := func(context.Context, catalog.RepoID, []retention.File) map[retention.File]checkpoint.Finding {
			return nil
		}
		p := retention.Expiry{Rule: policies.Rule{Last: 1}, Examine: hostsAreDown}.Planner()
		return len(must.Get(p.Plan(t.Context(), r.View(), repo))), p.Unread()
	}
	if taken, unread := plan(); taken != 0 || unread != "m.pt" {
		t.Errorf("with nothing read it takes %d files, and says that %q is unread", taken, unread)
	}
	for _, content := range []string{"1st", "2nd", "cut"} {
		found := files.Examined{SHA256: sha256.Sum256([]byte(content)), Kind: checkpoint.Archive, Finding: checkpoint.Finding{Cut: content == "cut"}}
		catalogtest.Do(r, files.NoteFindings{Repo: id, Files: []files.Examined{found}})
	}
	if taken, unread := plan(); taken != 1 || unread != "" {
		t.Errorf("with the findings kept it takes %d files, and says that %q is unread", taken, unread)
	}
}

func TestATagDoesNotCountACompleteSaveAgain(t *testing.T) {
	x := retention.Expiry{Rule: policies.Rule{Last: 2}, Examine: examine}
	if taken := takenAfter(t, x, strings.Split("m.pt=cut x.png=x, m.pt=1st, m.pt=2nd, m.pt=3rd, readme, !t", ",")); taken != "1st" {
		t.Errorf("it takes %q", taken)
	}
}
