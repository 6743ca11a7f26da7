package main

// This file has the steps in which the servers follow a tag.

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"granary/internal/client/pull"
	"granary/internal/clock"
	"granary/internal/gateway/rollout"
)

// follow releases the first version, and starts a follower on each server.
func (d *demo) follow(ctx context.Context) error {
	if err := d.release(d.versions[0].commit[:12]); err != nil {
		return err
	}
	args := []string{repo, "--revision", "prod", "--follow"}
	say("$ granary pull %s", strings.Join(args, " "))
	for _, server := range d.fleet {
		cmd := server.PullCommand(ctx, append([]string{"--json", "--listen=127.0.0.1:0"}, args...)...)
		out, err := cmd.StdoutPipe()
		if err := errors.Join(err, cmd.Start()); err != nil {
			return err
		}
		d.followers, d.lines = append(d.followers, cmd), append(d.lines, json.NewDecoder(out))
	}
	return nil
}

func (d *demo) stopFollowers() {
	for _, cmd := range d.followers {
		_, _ = cmd.Process.Kill(), cmd.Wait() // It may have ended already.
	}
}

func (d *demo) release(args ...string) error {
	args = append([]string{"release", repo, "prod"}, args...)
	say("$ granary %s", strings.Join(args, " "))
	_, err := d.cluster.Granary(args...)
	return err
}

// switched reads each follower's next line, and checks that it has the version's files.
func (d *demo) switched(v *version) ([]pull.Result, error) {
	results := make([]pull.Result, servers)
	for i, lines := range d.lines {
		if err := lines.Decode(&results[i]); err != nil {
			return nil, err
		}
		if err := v.Check(results[i].Path); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (d *demo) releaseSecond(ctx context.Context) (err error) {
	for status := (rollout.TagStatus{}); status.Live.Finished() < servers; {
		if err := errors.Join(d.cluster.JSON(&status, "release", repo, "prod", "--json"), clock.Sleep(ctx, 100*time.Millisecond)); err != nil {
			return err
		}
	}
	v := &d.versions[1]
	if v.pulled, err = d.counted("sent", func() error { return d.release("main", "--prepare", "--wait") }); err != nil {
		return err
	}
	say("The hub sent %s to put %s beside the live models.", size(v.pulled), size(servers*v.Size()))
	return d.timeSwitch(v, "main")
}

func (d *demo) rollBack(context.Context) error { return d.timeSwitch(&d.versions[0], "--back") }

func (d *demo) timeSwitch(to *version, arg string) error {
	began := time.Now()
	if err := d.release(arg, "--wait"); err != nil {
		return err
	}
	took := time.Since(began)
	if _, err := d.switched(to); err != nil {
		return err
	}
	say("All %d servers had switched after %.1f s, and their files are exact.", servers, took.Seconds())
	return nil
}
