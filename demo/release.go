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

func (d *demo) releaseSecond(ctx context.Context) error {
	for status := (rollout.TagStatus{}); status.Live.Finished() < servers; {
		if err := errors.Join(d.cluster.JSON(&status, "release", repo, "prod", "--json"), clock.Sleep(ctx, 100*time.Millisecond)); err != nil {
			return err
		}
	}
	v := &d.versions[1]
	results, err := d.switchTo(v, "main")
	if err == nil {
		v.showSources(results)
	}
	return err
}

func (d *demo) rollBack(context.Context) error {
	v := &d.versions[0]
	_, err := d.switchTo(v, "--back")
	if err == nil {
		say("All %d servers are back on step 1, and their files are exact. For that the hub sent %s.", servers, size(v.pulled))
	}
	return err
}

// switchTo moves the tag as arg says, and waits until every server has the version.
func (d *demo) switchTo(v *version, arg string) (_ []pull.Result, err error) {
	if v.pulled, err = d.counted("sent", func() error { return d.release(arg, "--wait") }); err != nil {
		return nil, err
	}
	return d.switched(v)
}
