package cluster

import (
	"context"
	"os/exec"
)

// PullCommand prepares `granary pull` with the client's endpoint, token and cache.
func (cl *Client) PullCommand(ctx context.Context, args ...string) *exec.Cmd {
	return cl.granary(ctx, "pull", args)
}

// PushCommand is PullCommand for `granary push`.
func (cl *Client) PushCommand(ctx context.Context, args ...string) *exec.Cmd {
	return cl.granary(ctx, "push", args)
}

// ReleaseCommand is PullCommand for `granary release`.
func (cl *Client) ReleaseCommand(ctx context.Context, args ...string) *exec.Cmd {
	return cl.granary(ctx, "release", args)
}

func (cl *Client) granary(ctx context.Context, command string, args []string) *exec.Cmd {
	binary, err := cl.Binary, error(nil)
	if binary == "" {
		binary, err = Binary()
	}
	cmd := exec.CommandContext(ctx, binary, append([]string{command}, args...)...)
	cmd.Env = cl.Command(ctx, "hf").Env
	if err != nil {
		cmd.Err = err
	}
	return cmd
}

// Pull runs `granary pull`, and returns as HF does.
func (cl *Client) Pull(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	return Output(cl.PullCommand(ctx, args...))
}
