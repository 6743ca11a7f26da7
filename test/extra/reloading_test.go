//go:build extra

package extra

import (
	"bufio"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func TestAReleaseHasEndedOnceTheModelIsServed(t *testing.T) {
	t.Parallel()
	const repo = "admin/served"
	c := cluster.New(t, cluster.Options{})
	firstLine := func(cmd *exec.Cmd) string {
		out := bufio.NewReader(must.Get(cmd.StdoutPipe()))
		cmd.Stderr = t.Output()
		cluster.Must(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test kills it.
		line, err := out.ReadString('\n')
		cluster.Must(t, err)
		return strings.TrimSpace(line)
	}
	machine := c.Client("ml")
	url := "http://127.0.0.1:" + firstLine(machine.Command(t.Context(), "python", "reloading.py"))
	release := func(succeeds bool, seed string, args ...string) {
		t.Helper()
		_, failure := c.Granary(append([]string{"release", repo, "prod", "--wait"}, args...)...)
		resp, err := http.Get(url)
		cluster.Must(t, err)
		defer resp.Body.Close()
		if served := string(must.Get(io.ReadAll(resp.Body))); served != seed || (failure == nil) != succeeds {
			t.Fatalf("after %q the server has seed %s, want %s; the release gave %v", args, served, seed, failure)
		}
	}
	run(t, c.Client("ml"), "reshard.py", "push", repo, "1", "1GB")
	_, err := c.Granary("release", repo, "prod", "main")
	cluster.Must(t, err)
	firstLine(machine.PullCommand(t.Context(), repo, "--revision=prod", "--follow", "--exec", `curl -sSf --noproxy '*' -d "$GRANARY_PATH" `+url))

	run(t, c.Client("ml"), "reshard.py", "push", repo, "2", "2MB")
	release(true, "1", "main", "--prepare")
	release(true, "2", "main")
	_, err = machine.Python(`import sys, huggingface_hub as h; h.upload_file(path_or_fileobj=b"{}", path_in_repo="config.json", repo_id=sys.argv[1])`, repo)
	cluster.Must(t, err)
	release(false, "2", "main")
	release(true, "2", "--back")
	release(true, "1", "--back")
}
