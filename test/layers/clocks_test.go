package layers

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// wallClock finds the machine's clock where it is more than an interval: turned into a number or a date, put in an
// exported field, which may be stored or sent, or compared with one.
var wallClock = regexp.MustCompile(strings.Join([]string{
	`time\.Now\(\)(\.Add\(.*\))?\.(Unix|UTC|Truncate|Format)`,
	`\b[A-Z]\w*(: +| = |At\()time\.Now\(\)`,
	`time\.(Since|Until|Now\(\)\.(Sub|Before|After))\((time\.Unix|[][\w.]*\.[A-Z]\w*\))`,
}, "|"))

// ownClock names the files that may do so.
var ownClock = []string{
	"internal/client/pull/folder/local.go",        // the stock client compares it with a file's time on this machine
	"internal/client/stockmimic/session.go",       // renews a token by this machine's clock, as the stock client does
	"internal/control/consensus/fulldisk.go",      // paces a log line
	"internal/control/upkeep/cleanup/freeable.go", // other nodes only show the time
	"internal/control/upkeep/dispatch/moving.go",  // the length of this tenure, within the process
	"internal/control/upkeep/tenure/warily.go",    // the same
	"internal/gateway/memory/memory.go",           // a deadline within the process
}

func TestNodesCompareTimesOnlyByTheClustersClock(t *testing.T) {
	t.Chdir("../..")
	var found []string
	must.Do(filepath.WalkDir("internal", func(path string, _ fs.DirEntry, err error) error {
		product := strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "test.go") && !strings.HasPrefix(path, "internal/dev/")
		if err != nil || !product {
			return err
		}
		if use := wallClock.Find(must.Get(os.ReadFile(path))); use != nil && slices.Contains(ownClock, path) {
			found = append(found, path)
		} else if use != nil {
			t.Errorf("%s has %s: use clock.Now", path, use)
		}
		return nil
	}))
	if !slices.Equal(found, ownClock) {
		t.Errorf("of the files in ownClock, only these need to be there: %v", found)
	}
}
