//go:build extra

package extra

import (
	"cmp"
	"os"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func TestReviewingAndUndoingInABrowser(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Args: []string{"--gc-grace=48h"}})
	for _, args := range [][]string{{"user", "add", "bob"}, {"org", "add", "lab"}, {"org", "add-member", "lab", "bob", "--role", "admin"}, {"org", "remove-member", "lab", "admin"}} {
		must.Get(c.Granary(args...))
	}
	client := c.Client(cluster.Current)
	client.Env = []string{"PROPOSER_TOKEN=" + must.Get(c.Granary("token", "create", "bob"))}
	run(t, client, "fill_review.py")
	_, err := c.Await(cluster.Drained)
	cluster.Must(t, err)
	browser := c.Client("browser")
	browser.Env = []string{"GRANARY=" + c.Program()}
	run(t, browser, "review.py", cmp.Or(os.Getenv("GRANARY_SCREENSHOTS"), t.TempDir()))
}
