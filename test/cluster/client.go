package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// The stock clients that `make clients` installs, from test/clients.
const (
	Current = "current"
	V132    = "1.32"
	V036    = "0.36"
)

// Client runs one version of the stock client. It inherits no HF_* variable.
// Change its fields freely between commands.
type Client struct {
	Version  string
	Endpoint string
	Token    string   // empty for an anonymous caller
	Home     string   // HF_HOME, which holds its caches
	Env      []string // further variables, such as "HF_HUB_DISABLE_XET=1"
	Binary   string   // that runs `granary pull`; default: Binary()
}

// Client returns the admin's client on gateway-0, with empty caches.
func (c *Cluster) Client(version string) *Client {
	return &Client{Version: version, Endpoint: c.Endpoint, Token: c.Token,
		Home: filepath.Join(c.Dir, "clients", rand.Text())}
}

// HF runs the hf command and returns its trimmed standard output. An error holds
// all that it printed.
func (cl *Client) HF(args ...string) (string, error) { return cl.run("hf", args) }

// Python runs a script, with args as sys.argv[1:], and returns as HF does.
func (cl *Client) Python(script string, args ...string) (string, error) {
	return cl.run("python", append([]string{"-c", script}, args...))
}

// Command prepares a program of the client's environment: "hf" or "python".
func (cl *Client) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	root, _ := Root() // outside a checkout, only GRANARY_VENVS can find the clients
	venvs := cmp.Or(os.Getenv("GRANARY_VENVS"), filepath.Join(root, ".venv"))
	path := filepath.Join(venvs, cl.Version, "bin", program)
	cmd := exec.CommandContext(ctx, path, args...)
	if _, err := os.Stat(path); err != nil {
		cmd.Err = fmt.Errorf("run `make clients` first: %w", err)
	}
	cmd.Env = append(cleanEnv(), "HF_ENDPOINT="+cl.Endpoint, "HF_HOME="+cl.Home,
		"HF_HUB_DISABLE_TELEMETRY=1", "HF_HUB_DISABLE_UPDATE_CHECK=1")
	if cl.Token != "" {
		cmd.Env = append(cmd.Env, "HF_TOKEN="+cl.Token)
	}
	cmd.Env = append(cmd.Env, cl.Env...)
	return cmd
}

func (cl *Client) run(program string, args []string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	return Output(cl.Command(ctx, program, args...))
}

func cleanEnv() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "HF_") || strings.HasPrefix(v, "HUGGING")
	})
}
