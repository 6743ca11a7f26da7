package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"time"

	"granary/internal/clock"
	"granary/internal/node"
	"granary/test/cluster"
)

// labCmd is `bench scale` with many runs, whose steps begin together. Such a step of all runs is a beat.
type labCmd struct {
	Scale scaleCmd `embed:""`

	Runs      int           `group:"The lab" default:"21" help:"Training runs. Their sizes follow Zipf's law, and their ranks and followers share the machines."`
	Users     int           `group:"The lab" default:"1" help:"Users, who own the runs in turn. The first also owns the state."`
	Followers int           `group:"The lab" default:"1" help:"Followers of each rank's files."`
	State     size          `group:"The lab" help:"Size of a training state."`
	Savers    int           `group:"The lab" help:"Machines that save and resume it."`
	Lead      time.Duration `group:"The lab" default:"2s" help:"How long before a beat they begin."`
	Room      float64       `group:"The lab" placeholder:"X" help:"All stagers' room, over the stored size of the runs' first versions. Default: the preset's."`
}

// labSchedule has each case of the lab once or twice, between calm beats.
const labSchedule = "3:alone,5:alone,6:late,8:state,9:resume,10:churn,12:state,12:crash,12:gateway,12:leader,13:resume,13:churn"

const (
	stateRun = "state"
	// storedShare is what the hub stores of generated bf16 that `granary push` sends as byte planes.
	storedShare = 0.67
)

func (c *labCmd) Validate() error {
	s := &c.Scale
	saved, resumed := s.Faults.first(saving), s.Faults.first(resumes)
	switch {
	case min(c.Runs, c.Users) < 1 || min(c.Followers, c.Savers) < 0 || c.Room < 0 || c.Lead < 0:
		return errors.New("this needs a run and a user, and no negative number")
	case saved > 0 && (c.Savers == 0 || c.State < 1):
		return errors.New("'state' needs --savers and --state")
	case resumed > 0 && (saved == 0 || saved >= resumed):
		return errors.New("'resume' needs a 'state' in an earlier step")
	case s.Faults.first(gatewayDown) > 0 && s.Gateways < 2:
		return errors.New("'gateway' needs two gateways")
	}
	for step := range s.Faults {
		if s.Faults.has(step, saving) && s.Faults.has(step, resumes) {
			return fmt.Errorf("step %d has both 'state' and 'resume', which the same machines do", step)
		}
	}
	return nil
}

func (c *labCmd) Run(ctx context.Context, out *figures) error {
	s := &c.Scale
	s.lab, s.savers, s.runs = c, c.Savers, c.plan()
	if c.Room > 0 {
		s.With = append(s.With, fmt.Sprintf("stager:--staging-size=%.0f", c.Room*storedShare*float64(s.Size)/float64(s.Stagers)))
	}
	r := &scaleRun{scaleCmd: s}
	return r.play(ctx, out, labTables{r})
}

// plan lists the runs from the largest down, and then the state. Each rank and follower goes to the machine that has the fewest bytes.
func (c *labCmd) plan() (runs []*trainingRun) {
	s, harmonic := &c.Scale, 0.0
	for k := range c.Runs {
		harmonic += 1 / float64(k+1)
	}
	user := func(k int) string {
		if c.Users == 1 {
			return node.Admin
		}
		return fmt.Sprint("user-", k%c.Users)
	}
	loads := make([]int64, s.Ranks+s.Servers)
	put := func(run *trainingRun, from, to int, bytes int64) {
		least := from + slices.Index(loads[from:to], slices.Min(loads[from:to]))
		loads[least] += bytes
		run.places = append(run.places, least)
	}
	for k := range c.Runs {
		share := 1 / float64(k+1) / harmonic
		run := &trainingRun{name: fmt.Sprint("run-", k+1), user: user(k), size: int64(share * float64(s.Size))}
		// Parts of half a machine's load at most leave the machines about even.
		run.parts = int(math.Ceil(share * float64(2*s.Ranks)))
		run.files = run.parts * int(math.Ceil(share*float64(s.Files)/float64(run.parts)))
		part := run.size / int64(run.parts)
		for range run.parts {
			put(run, 0, s.Ranks, part)
		}
		for i := 0; i < run.parts*c.Followers && s.Servers > 0; i++ {
			put(run, s.Ranks, len(loads), c.followed(run))
		}
		runs = append(runs, run)
	}
	if c.Savers == 0 {
		return runs
	}
	state := &trainingRun{name: stateRun, user: user(0), size: int64(c.State), files: 4 * c.Savers, parts: c.Savers}
	for i := range c.Savers {
		state.places = append(state.places, len(loads)+i)
	}
	return append(runs, state)
}

// followed is the bytes that one follower of a run has.
func (c *labCmd) followed(run *trainingRun) int64 {
	if c.Scale.Whole {
		return run.size
	}
	return run.size / int64(run.parts)
}

// followedBytes is what all followers have together.
func (c *labCmd) followedBytes() (bytes float64) {
	for _, run := range c.Scale.runs {
		bytes += float64(c.followed(run)) * float64(len(run.places)-run.parts)
	}
	return bytes
}

// smallest is the smallest run that ships steps.
func (c *scaleCmd) smallest() *trainingRun { return c.runs[len(c.runs)-1-min(c.savers, 1)] }

// pushes reports whether a run has a new version in an episode.
func (c *scaleCmd) pushes(run *trainingRun, e episode) bool {
	if run.name == stateRun {
		return e.Kind == oneStep && c.Faults.has(e.Version, saving)
	}
	return e.Kind == pushFirst || e.Kind == oneStep && (run == c.smallest() || !c.Faults.has(e.Version, alone))
}

// hasState reports whether the state is saved or resumed in an episode.
func (c *scaleCmd) hasState(e episode) bool {
	return e.Kind == oneStep && (c.Faults.has(e.Version, saving) || c.Faults.has(e.Version, resumes))
}

// peak is how long after its start a step is struck by faults, or joined by a late run.
func (c *scaleCmd) peak(begin cue) time.Duration {
	if c.lab == nil {
		return strikeAfter
	}
	return max(strikeAfter, seconds(begin.Seconds/2))
}

// startOf says when a run begins its work of an episode.
func (c *scaleCmd) startOf(run *trainingRun, e episode, begin cue) time.Time {
	switch {
	case run.name == stateRun && c.hasState(e):
		return begin.Start.Add(-c.lab.Lead)
	case run == c.smallest() && e.Kind == oneStep && c.Faults.has(e.Version, late):
		return begin.Start.Add(c.peak(begin))
	}
	return begin.Start
}

// labCores keeps the clients off the hub's cores on one machine, so that work queues in the hub and not in the kernel.
var labCores = map[string]cores{"rank": serverCores, "server": serverCores, "saver": trainerCores, "hosts": trainerCores,
	"control": trainerCores, "stager": hubCores, "gateway": hubCores}

func (c *scaleCmd) pins() bool { return c.shared && c.lab != nil }

func (p *place) confine(cmd *exec.Cmd) {
	if p.pins() {
		labCores[p.Role].run(cmd)
	}
}

// settle waits for what the five minutes between real beats would bring: killed nodes are back, and staged bundles are on the hosts.
func (r *scaleRun) settle(ctx context.Context) {
	e := r.open
	placing, cancel := context.WithTimeout(ctx, r.Patience/4)
	defer cancel()
	if _, err := r.hub.cluster.AwaitWithin(placing, func(s cluster.Status) bool { return s.Bundles.Staged == 0 }); err != nil {
		r.remarks += fmt.Sprintf("Bundles were still staged long after %s. ", e)
	} else {
		e.quiet = time.Now()
	}
	if slices.ContainsFunc(r.Faults[e.Version], func(kind string) bool { return kind == crashed || kind == gatewayDown || kind == leaderKilled }) {
		const starting = 10 * time.Second
		clock.Sleep(ctx, time.Until(e.Start.Add(r.peak(cue{Seconds: r.lastStepSeconds()})+revivalDelay+starting)))
	}
}
