// Package roofline says what this machine allows. It times each pass over bytes with the code that Granary uses, and
// adds up the passes that a path needs into that path's floor.
package roofline

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"granary/bench/checkpoint"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// Cost is what a pass takes for each gigabyte, at best.
type Cost struct {
	Pass      Pass
	CPU, Wall float64 // seconds; NaN for direct I/O on a file system that has none
}

// Machine is what was measured of this machine.
type Machine struct {
	Costs       []Cost
	Compression float64 // stored bytes for each byte of a file
	InMemory    bool    // the files were on tmpfs
}

// Measure runs each pass over one bundle of generated weights, with its files under dir, and keeps the best times. It
// goes through the passes in rounds, so that a busy moment cannot spoil all the runs of one. Nothing else in this
// process may work meanwhile. If any passes are named, it runs only those.
func Measure(seed uint64, dir string, rounds int, only ...Pass) (m Machine, err error) {
	if dir, err = os.MkdirTemp(dir, "granary-roofline-"); err != nil {
		return m, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return m, err
	}
	aligned, err := unix.Mmap(-1, 0, directLen, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return m, err
	}
	defer unix.Munmap(aligned) //nolint:errcheck // it fails only for memory that was not mapped

	first := checkpoint.New(seed, xet.MaxBundleDecoded-1<<20, 1)
	content := func(c *checkpoint.Checkpoint) []byte { return must.Get(io.ReadAll(c.Files[0].Reader())) }
	s := newSample(content(first), content(first.Next(checkpoint.Step)))
	m = Machine{Compression: float64(len(s.body)) / float64(len(s.data)), InMemory: fs.Type == unix.TMPFS_MAGIC}
	hops, err := s.hopPasses(dir)
	if err != nil {
		return m, err
	}
	passes := slices.Concat(s.computingPasses(), s.filePasses(dir, aligned), hops, s.patchPasses())
	passes = slices.DeleteFunc(passes, func(p timedPass) bool { return only != nil && !slices.Contains(only, p.Pass) })
	for _, p := range passes {
		m.Costs = append(m.Costs, Cost{p.Pass, math.Inf(1), math.Inf(1)})
	}
	for range rounds {
		for i, p := range passes {
			err := p.improve(&m.Costs[i])
			if (p.Pass == DirectWrite || p.Pass == DirectRead) && errors.Is(err, unix.EINVAL) {
				m.Costs[i] = Cost{p.Pass, math.NaN(), math.NaN()}
			} else if err != nil {
				return m, fmt.Errorf("%s: %w", p.Pass, err)
			}
		}
	}
	return m, nil
}

// improve runs the pass twice, since the first run may have to bring its pages in, and notes any better time.
func (p timedPass) improve(best *Cost) error {
	gigabytes := float64(p.bytes) / 1e9
	for range 2 {
		start, spent := time.Now(), processTime()
		if err := p.run(); err != nil {
			return err
		}
		best.CPU = min(best.CPU, (processTime()-spent).Seconds()/gigabytes)
		best.Wall = min(best.Wall, time.Since(start).Seconds()/gigabytes)
	}
	return nil
}

// processTime is the processor time of all of this process's threads, in and outside the kernel.
func processTime() time.Duration {
	var now unix.Timespec
	must.Do(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// Cost returns what a pass takes.
func (m Machine) Cost(p Pass) Cost {
	return m.Costs[slices.IndexFunc(m.Costs, func(c Cost) bool { return c.Pass == p })]
}
