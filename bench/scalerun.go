package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// scaleRun is machine 0's part: it cues the places, checks the servers' files, and prints the tables.
type scaleRun struct {
	*scaleCmd
	chair    *chair
	text     io.Writer
	machines []*machine
	gb       float64 // of a checkpoint
	bundles  float64 // likewise

	open     *record   // the episode whose account is still to come
	records  []*record // those before it
	tables   report
	hub      *target                      // once the first versions are in
	trainers map[string]map[string]string // by run, the SHA-256 of each file
	commits  map[string]string            // by run
	checked  int                          // files on servers
	limit    limit
	remarks  string
}

// report prints a command's tables.
type report interface {
	printLayout()
	printRow(*record)
	printSummary(*figures)
}

// record is one episode. Work and Accounts are in the places' order.
type record struct {
	episode
	Start    time.Time
	Works    []*work
	Work     []*work // the last of those to end, or nil
	Accounts []*account

	ended time.Time
	quiet time.Time // when lab found nothing staged any more
}

// direct prints the tables of what has been measured even if the run breaks.
func (r *scaleRun) direct(ctx context.Context, out *figures, tables report) (err error) {
	r.text, r.tables, r.trainers, r.commits = os.Stdout, tables, map[string]map[string]string{}, map[string]string{}
	if r.Out != "" {
		file, err := os.Create(filepath.Join(r.Out, "table.md"))
		if err != nil {
			return err
		}
		defer file.Close()
		r.text = io.MultiWriter(os.Stdout, file)
	}
	if r.chair, err = newChair(r.Port, r.Secret, len(r.Machines), r.Patience); err != nil {
		return err
	}
	defer r.chair.close()
	r.gb = gb(int64(r.Size))
	parts := float64(r.Files)
	if float64(r.Size)/parts < xet.MaxBundleDecoded/2 { // a rank's files then share bundles
		parts = float64(r.Ranks)
	}
	r.bundles = parts * math.Ceil(float64(r.Size)/parts/xet.MaxBundleDecoded)
	fmt.Println("seed", r.Seed)
	out.set("seed", r.Seed)
	if err := r.meetMachines(ctx); err != nil {
		return err
	}
	tables.printLayout()
	defer tables.printSummary(out)
	episodes := r.episodes()
	if err := r.lead(ctx, episodes[:2]); err != nil {
		return err
	}
	return targetFlags{Attach: r.newPlace(0).hub.Dir, Binary: r.Binary, Work: r.Dir, HostBandwidth: 12_500_000}.with(func(hub *target) error {
		r.hub = hub
		placing, cancel := context.WithTimeout(ctx, r.Patience/4)
		defer cancel()
		if _, err := hub.cluster.AwaitWithin(placing, func(s cluster.Status) bool { return s.Bundles.Staged == 0 }); err != nil {
			r.remarks = "The steps began before the first version was all on the hosts. "
		}
		if !r.Rough {
			r.Slow.SlowShare = 0
		}
		// The hosts end with the last meeting, so they have recovered by then.
		last := len(episodes) - 1
		if err := r.Slow.on(hub, rand.New(rand.NewPCG(r.Seed, 0))).during(func() error { return r.lead(ctx, episodes[2:last]) }); err != nil {
			return err
		}
		return r.lead(ctx, episodes[last:])
	})
}

// meetMachines has one stager measure its link, and one server of each site.
func (r *scaleRun) meetMachines(ctx context.Context) error {
	if err := r.chair.hold(ctx, meetHello, func(words []word) (cue, error) {
		hello, probed := cue{Seed: r.Seed}, map[string]bool{}
		for i, w := range words {
			m := w.Machine
			if kind := m.Role + " " + m.Site; !r.shared && !probed[kind] && (m.Role == "server" || m.Role == "stager") {
				probed[kind], hello.Probers = true, append(hello.Probers, i)
			}
		}
		return hello, nil
	}); err != nil {
		return err
	}
	return r.chair.hold(ctx, meetLinks, func(words []word) (cue, error) {
		for _, w := range words {
			r.machines = append(r.machines, w.Machine)
		}
		return cue{}, r.save("machines", r.machines)
	})
}

// headStart is how long before an episode the places are told when it begins.
const headStart = 400 * time.Millisecond

func (r *scaleRun) lead(ctx context.Context, episodes []episode) error {
	for _, e := range episodes {
		next := &record{episode: e}
		err := r.chair.hold(ctx, meetReady, func([]word) (cue, error) {
			if r.open == nil {
				return cue{}, nil
			}
			if r.lab != nil && r.hub != nil {
				r.settle(ctx)
			}
			return cue{}, clock.Sleep(ctx, time.Until(r.open.ended.Add(r.Rest-headStart)))
		})
		if err == nil {
			err = r.chair.hold(ctx, meetAccount, func(words []word) (cue, error) {
				err := r.close(words)
				next.Start = time.Now().Add(headStart)
				if r.hasState(e) {
					next.Start = next.Start.Add(r.lab.Lead)
				}
				return cue{Start: next.Start, Commits: r.commits, Seconds: r.lastStepSeconds()}, err
			})
		}
		if err == nil && e.Kind != theEnd {
			err = r.chair.hold(ctx, meetDone, func(words []word) (cue, error) { return cue{Commits: r.commits}, r.note(next, words) })
		}
		if err != nil {
			return fmt.Errorf("%s: %w", e, err)
		}
	}
	return nil
}

func (r *scaleRun) lastStepSeconds() float64 {
	for _, e := range slices.Backward(r.records) {
		if e.Kind == oneStep && len(r.Faults.ofHub(e.Version)) == 0 {
			return e.ended.Sub(e.Start).Seconds()
		}
	}
	return 0
}

// note takes an episode's pushes and pulls. Those of a run must all be of one commit.
func (r *scaleRun) note(e *record, words []word) error {
	r.open, e.ended, e.Work = e, time.Now(), make([]*work, len(words))
	for _, w := range words {
		e.Works = append(e.Works, w.Works...)
	}
	for _, w := range e.Works {
		if w.Sums != nil {
			r.commits[w.Run], r.trainers[w.Run] = w.Commit, map[string]string{}
		}
	}
	for _, w := range e.Works {
		if w.Commit != r.commits[w.Run] {
			return fmt.Errorf("%s has commit %s of %s in place of %s", r.seatOf(w.Place), w.Commit, w.Run, r.commits[w.Run])
		}
		maps.Copy(r.trainers[w.Run], w.Sums)
		if last := e.Work[w.Place]; last == nil || w.Ended.After(last.Ended) {
			e.Work[w.Place] = w
		}
	}
	return nil
}

// close takes the accounts of the open episode, and prints its row.
func (r *scaleRun) close(words []word) (err error) {
	e := r.open
	if e == nil {
		return nil
	}
	for i, w := range words {
		e.Accounts = append(e.Accounts, w.Account)
		for _, pulled := range w.Account.Copies {
			err = errors.Join(err, r.checkCopy(r.seatOf(i), pulled))
		}
		if profile := w.Account.Profile; len(profile) > 0 {
			w.Account.Profile = nil
			err = errors.Join(err, os.WriteFile(filepath.Join(r.Out, r.seatOf(i).String()+".prof"), profile, 0o600))
		}
	}
	if err != nil {
		return err
	}
	r.records = append(r.records, e)
	r.tables.printRow(e)
	return r.save(strings.ReplaceAll(e.String(), " ", "-"), e)
}

// checkCopy fails unless a copy has just the files that were asked for, with the trainer's SHA-256.
func (r *scaleRun) checkCopy(s seat, c copyOf) error {
	run := r.runs[slices.IndexFunc(r.runs, func(run *trainingRun) bool { return run.name == c.Run })]
	want, trainers := map[string]string{}, r.trainers[c.Run]
	for i, name := range slices.Sorted(maps.Keys(trainers)) {
		if r.Whole && s.Role == "server" || i%run.parts == c.Part {
			want[name] = trainers[name]
		}
	}
	if len(trainers) != run.files || !maps.Equal(c.Sums, want) {
		return fmt.Errorf("the files of %s on %s are not the trainer's, at commit %s", c.Run, s, r.commits[c.Run])
	}
	r.checked += len(c.Sums)
	return nil
}

func (r *scaleRun) save(name string, raw any) error {
	if r.Out == "" {
		return nil
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	return errors.Join(json.NewEncoder(packer).Encode(raw), packer.Close(), os.WriteFile(filepath.Join(r.Out, name+".json.gz"), packed.Bytes(), 0o600))
}
