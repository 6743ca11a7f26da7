// Command demo shows Granary's main job on this machine: a trained step is pushed, stored and released to a small fleet
// as patches, although 20 hosts are lost on the way. Every figure is read from the processes' own counters.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/test/cluster"
)

func main() {
	binary := flag.String("binary", "bin/granary", "the granary binary")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	if err := run(ctx, *binary); err != nil {
		fmt.Fprintln(os.Stderr, "\nThe demo did not finish:", err)
		stop()
		os.Exit(1)
	}
}

func run(ctx context.Context, binary string) (err error) {
	d, began := &demo{binary: binary}, time.Now()
	if d.dir, err = os.MkdirTemp("", "granary-demo-"); err != nil {
		return err
	}
	defer func() {
		d.stopFollowers()
		if d.cluster != nil {
			err = errors.Join(err, d.cluster.Close())
		}
		if err != nil {
			clock.Sleep(ctx, time.Second) // Ctrl-C reaches the other processes too, and may end one before it is seen here
		}
		if ctx.Err() != nil {
			err = errors.New("it was interrupted") // which explains whatever else failed
		}
		if err = errors.Join(err, os.RemoveAll(d.dir)); err == nil {
			fmt.Printf("\nThat took %.0f s, and left nothing behind. `make up` starts a cluster that stays.\n", time.Since(began).Seconds())
		}
	}()
	fmt.Println("Granary is a model hub on unreliable disks. All of this runs on your machine, and is measured.")
	for i, step := range steps {
		fmt.Printf("\n%d. %s\n", i+1, step.title)
		if err := errors.Join(step.run(d, ctx), ctx.Err()); err != nil {
			return err
		}
	}
	d.summary(os.Stdout)
	return nil
}

// path names something in the folder that is removed at the end.
func (d *demo) path(name string) string { return filepath.Join(d.dir, name) }

// client has empty caches, and inherits no HF_* variable.
func (d *demo) client(gateway int) *cluster.Client {
	c, gateways := d.cluster.Client(cluster.Current), d.cluster.Gateways()
	c.Binary, c.Endpoint, c.Env = d.binary, gateways[gateway%len(gateways)], []string{"NO_PROXY=*", "no_proxy=*"}
	return c
}

func say(format string, args ...any) { fmt.Printf("   "+format+"\n", args...) }

func size(n int64) string { return fmt.Sprintf("%.1f MB", float64(n)/1e6) }

// chart draws bars on one scale.
func chart(w io.Writer, title string, bars ...bar) {
	const width = 32
	var longest int64
	for _, b := range bars {
		longest = max(longest, b.bytes)
	}
	fmt.Fprintf(w, "\n%s\n", title)
	for _, b := range bars {
		fmt.Fprintf(w, "   %-38s %9s  %s\n", b.label, size(b.bytes), strings.Repeat("█", max(1, int(width*b.bytes/longest))))
	}
}

type bar struct {
	label string
	bytes int64
}
