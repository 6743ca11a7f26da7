package cluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// JavaScript runs a module that can import @huggingface/hub, and returns as HF
// does. The module finds the hub in HF_ENDPOINT and HF_TOKEN.
func (cl *Client) JavaScript(module string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	root, _ := Root()
	cmd := exec.CommandContext(ctx, "node", "--input-type=module", "--eval", module)
	cmd.Dir = filepath.Join(cmp.Or(os.Getenv("GRANARY_VENVS"), filepath.Join(root, ".venv")), "js")
	if _, err := os.Stat(cmd.Dir); err != nil {
		return "", fmt.Errorf("run `make clients` first: %w", err)
	}
	cmd.Env = append(append(cleanEnv(), "HF_ENDPOINT="+cl.Endpoint, "HF_TOKEN="+cl.Token), cl.Env...)
	return Output(cmd)
}
