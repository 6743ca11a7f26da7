package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"

	"granary/bench/checkpoint"
	"granary/internal/client/pull"
	"granary/test/cluster"
)

const (
	repo           = "admin/model"
	checkpointSize = 100e6
	servers        = 6
	// There are exactly as many hosts as a bundle has shards, so every bundle loses the most shards that it can survive
	// losing.
	hosts, destroyed = 30, 20
)

var steps = []struct {
	title string
	run   func(*demo, context.Context) error
}{
	{"Start a cluster", (*demo).start},
	{"Push a checkpoint with the stock Hugging Face client", (*demo).pushFirst},
	{"Push the next step of its training", (*demo).pushSecond},
	{fmt.Sprintf("Destroy %d of the %d hosts", destroyed, hosts), (*demo).destroy},
	{fmt.Sprintf("Release step 1 to %d servers at once", servers), (*demo).pullFirst},
	{"Release step 2 to them", (*demo).releaseSecond},
	{"Roll it back", (*demo).rollBack},
	{"For comparison, update one more server with the stock client", (*demo).download},
}

type demo struct {
	binary, dir string
	cluster     *cluster.Cluster
	researcher  *cluster.Client
	fleet       []*cluster.Client
	followers   []*exec.Cmd
	lines       []*json.Decoder // what each follower prints

	versions  [2]version
	stockSent int64
}

// version is a checkpoint, and the bytes that it took to move.
type version struct {
	*checkpoint.Checkpoint
	commit                   string
	uploaded, placed, pulled int64
}

func (d *demo) start(context.Context) (err error) {
	d.cluster, err = cluster.Start(cluster.Options{Dir: d.path("cluster"), Binary: d.binary, Hosts: hosts, Args: []string{"--cache-size=512MB"}})
	if err != nil {
		return err
	}
	count := func(role string) int { return len(d.cluster.Nodes(role)) }
	say("%d processes are up: %d control nodes, %d stagers, %d gateways and %d storage hosts.",
		count(""), count("control"), count("stager"), count("gateway"), count("host"))
	d.researcher = d.client(0)
	for i := range servers {
		d.fleet = append(d.fleet, d.client(i))
	}
	return nil
}

func (d *demo) pushFirst(ctx context.Context) error {
	v := &d.versions[0]
	v.Checkpoint = checkpoint.New(rand.Uint64(), checkpointSize, 4)
	say("It is %s of generated bf16 weights, in %d safetensors files.", size(v.Size()), len(v.Files))
	say("$ hf upload %s ./step-1", repo)
	return d.push(ctx, v, d.path("step-1"), func(dir string) error {
		url, err := cluster.Output(d.researcher.Command(ctx, "hf", "upload", repo, dir, "--quiet"))
		v.commit = url[strings.LastIndexByte(url, '/')+1:]
		return err
	})
}

func (d *demo) pushSecond(ctx context.Context) error {
	v := &d.versions[1]
	v.Checkpoint = d.versions[0].Next(checkpoint.Step)
	say("The simulated step changes about 2%% of the weights, spread over every chunk of every file.")
	say("$ granary push %s ./step-2 --base ./step-1", repo)
	return d.push(ctx, v, d.path("step-2"), func(dir string) error {
		cmd := d.researcher.PushCommand(ctx, repo, dir, "--base", d.path("step-1"))
		var notes strings.Builder // The push says here how it went, and why if it had to send whole files.
		cmd.Stderr = &notes
		err := cmd.Run()
		for line := range strings.Lines(notes.String()) {
			say("%s", strings.TrimSpace(line))
		}
		return err
	})
}

// push writes a version to dir, and measures what send moves to the hub and from there to the hosts.
func (d *demo) push(ctx context.Context, v *version, dir string, send func(dir string) error) error {
	before, _, err := d.cluster.Stats()
	if err := errors.Join(err, v.Write(dir, nil)); err != nil {
		return err
	}
	if v.uploaded, err = d.counted("received", func() error { return send(dir) }); err != nil {
		return err
	}
	if _, err := d.cluster.AwaitWithin(ctx, cluster.Drained); err != nil {
		return err
	}
	after, _, err := d.cluster.Stats()
	v.placed = after.BytesIn - before.BytesIn
	say("The hub received %s, and the hosts %s of encrypted shards. Any 10 of 30 rebuild it.", size(v.uploaded), size(v.placed))
	return err
}

func (d *demo) destroy(ctx context.Context) error {
	names := d.cluster.Names("host")
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if err := errors.Join(d.cluster.Wipe(names[:destroyed]...), d.cluster.Sim("drop-caches")); err != nil {
		return err
	}
	var row strings.Builder
	for _, name := range d.cluster.Names("host") {
		row.WriteString(map[bool]string{true: "■ ", false: "· "}[d.cluster.Alive(name)])
	}
	say("%s", strings.TrimSpace(row.String()))
	left, alive, err := d.cluster.Stats()
	say("Killed, with their disks erased and every cache emptied. %d hosts and %s are left.", len(alive), size(left.StoredBytes))
	return errors.Join(err, ctx.Err())
}

func (d *demo) pullFirst(ctx context.Context) error {
	before, _, err := d.cluster.Stats()
	if err != nil {
		return err
	}
	if err := d.pull(ctx, &d.versions[0]); err != nil {
		return err
	}
	after, alive, err := d.cluster.Stats()
	say("The hub rebuilt the files from %s that the last %d hosts sent it.", size(after.BytesOut-before.BytesOut), len(alive))
	return err
}

func (d *demo) pull(ctx context.Context, v *version) (err error) {
	var results []pull.Result
	if v.pulled, err = d.counted("sent", func() (err error) {
		if err = d.follow(ctx); err == nil {
			results, err = d.switched(v)
		}
		return err
	}); err != nil {
		return err
	}
	v.showSources(results)
	return nil
}

// showSources says from where each server took the version.
func (v *version) showSources(results []pull.Result) {
	const columns = "%-10s%12s%12s   %s"
	say(columns, "", "from hub", "from peers", "files")
	for i, r := range results {
		say(columns, fmt.Sprint("server ", i+1), size(r.Bytes.Hub), size(r.Bytes.Peers), "exact")
	}
	say("The hub sent %s to put %s in place.", size(v.pulled), size(servers*v.Size()))
}

// download updates one server with the stock client. Like the fleet, that server starts with the first version.
func (d *demo) download(ctx context.Context) (err error) {
	c := d.client(0)
	if _, err := cluster.Output(c.Command(ctx, "hf", "download", repo, "--quiet", "--revision", d.versions[0].commit)); err != nil {
		return err
	}
	say("$ hf download %s", repo)
	if d.stockSent, err = d.counted("sent", func() error {
		dir, err := cluster.Output(c.Command(ctx, "hf", "download", repo, "--quiet"))
		if err != nil {
			return err
		}
		return d.versions[1].Check(dir)
	}); err == nil {
		say("It is exact too. It had step 1, but takes each changed file whole: %s.", size(d.stockSent))
	}
	return err
}

func (d *demo) summary(w io.Writer) {
	first, second := d.versions[0], d.versions[1]
	chart(w, fmt.Sprintf("Pushing %s: what the trainer sent", size(second.Size())),
		bar{"step 1, by hf upload", first.uploaded},
		bar{"step 2, by granary push", second.uploaded})
	chart(w, fmt.Sprintf("Storing it, fit to lose any %d hosts: what they received", destroyed),
		bar{"for step 1", first.placed},
		bar{"for step 2", second.placed})
	chart(w, "Releasing step 2: what the hub sent",
		bar{"hf download, to one server", d.stockSent},
		bar{fmt.Sprintf("granary pull, to all %d servers", servers), second.pulled})
}

// counted returns the bytes that the gateways "sent" or "received" during a job.
func (d *demo) counted(way string, job func() error) (int64, error) {
	gateways, name := d.cluster.Nodes("gateway"), "granary_gateway_"+way+"_bytes_total"
	before, err := cluster.Metric(gateways, name)
	if err != nil {
		return 0, err
	}
	if err := job(); err != nil {
		return 0, err
	}
	after, err := cluster.Metric(gateways, name)
	return int64(after - before), err
}
