package main

import (
	"context"
	"fmt"
	"os"

	"granary/internal/client/channel"
	"granary/internal/client/publish"
)

func init() {
	addHiddenCommand("publish", "Push steps from the memory of the Python package's Publisher.", &publishCmd{})
}

type publishCmd struct{}

func (*publishCmd) Run(ctx context.Context) error {
	python, err := channel.FromStdin()
	if err != nil {
		return err
	}
	return publish.Serve(ctx, python, func(message string) { fmt.Fprintln(os.Stderr, printable(message)) })
}
