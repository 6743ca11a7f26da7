package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/test/cluster"
)

// besideCmd times one user's small pushes while other users keep the hub busy, and while they do not.
type besideCmd struct {
	Parts []string  `default:"checks,full" enum:"checks,full" help:"With 'checks', small pushes run beside the top-ups and checks of large ones, on the rough fleet. With 'full', a README of 10 kB is committed while staging is full."`
	Data  dataFlags `embed:""`
	Alone int       `default:"7" help:"Small pushes with nothing beside them."`

	Large  int  `group:"Checks" default:"4" help:"Large checkpoints. Each gets one push that replaces 5%."`
	AtOnce int  `group:"Checks" default:"2" help:"Large pushes that start together."`
	Small  size `group:"Checks" default:"8MB" help:"The size of a small push, which is one new file."`

	Users    int  `group:"Full" default:"8" help:"Users who keep staging full."`
	Trickle  size `group:"Full" default:"500kB" help:"The bytes a second that each host takes meanwhile."`
	Readmes  int  `group:"Full" default:"15" help:"Commits to time meanwhile, 3 s apart. The wait depends on the moment, so the worst counts."`
	Capacity size `group:"Full" default:"1280MiB" help:"All stagers' room together."`

	Rough  roughFlags  `embed:""`
	Target targetFlags `embed:""`
}

func (c *besideCmd) Validate() error {
	if c.Target.Yardstick || !c.Target.isNew() && c.Target.Attach == "" || min(c.Alone, c.Large, c.AtOnce, c.Users, c.Readmes) < 1 {
		return errors.New("this needs a new cluster or --attach, and every count must be at least 1")
	}
	return nil
}

func (c *besideCmd) Run(ctx context.Context, out *figures) (err error) {
	rng, s := c.Data.random(out), &samples{}
	if slices.Contains(c.Parts, "checks") {
		err = c.besideChecks(ctx, rng, s)
	}
	if slices.Contains(c.Parts, "full") && err == nil {
		err = c.whenFull(ctx, rng, s)
	}
	s.print()
	if s.count("readme_full_s") > 0 {
		out.set("staging_share", s.median("staging_share"))
		out.set("readme_alone_s", s.median("readme_alone_s"))
		out.set("readme_full_s", s.median("readme_full_s"))
		out.set("readme_full_worst_s", s.quantile("readme_full_s", 1))
	}
	if s.count("small_beside_s") > 0 {
		out.set("large_s", s.median("large_s"))
		out.set("small_alone_s", s.median("small_alone_s"))
		out.set("small_beside_s", s.median("small_beside_s"))
		out.set("small_beside_worst_s", s.quantile("small_beside_s", 1))
		out.set("small_x", s.median("small_beside_s")/s.median("small_alone_s"))
		out.set("small_worst_x", s.quantile("small_beside_s", 1)/s.median("small_alone_s"))
	}
	return err
}

// bystander is a user who pushes one new small file again and again.
type bystander struct {
	*researcher
	path    string
	content func() []byte
	last    []byte
}

func newBystander(hub *target, name string, content func() []byte) (*bystander, error) {
	user, token, err := hub.newUser()
	r := hub.researcher(user + "/small")
	r.client.Token = token
	return &bystander{researcher: r, path: filepath.Join(hub.work, name), content: content}, err
}

// push times one push, as a sample with that name.
func (b *bystander) push(ctx context.Context, s *samples, name string) error {
	b.last = b.content()
	if err := os.WriteFile(b.path, b.last, 0o600); err != nil {
		return err
	}
	seconds, err := b.hf(ctx, s.count(name), "upload", b.repo, b.path)
	if err == nil {
		fmt.Printf("%-16s %6.2f s\n", name, seconds)
		s.add(name, seconds)
	}
	return err
}

func (b *bystander) pushTimes(ctx context.Context, s *samples, name string, times int) (err error) {
	for i := 0; i < times && err == nil; i++ {
		err = b.push(ctx, s, name)
	}
	return err
}

// check downloads the last version.
func (b *bystander) check(ctx context.Context) error {
	_, err := b.target.download(ctx, 0, b.repo, map[string]string{filepath.Base(b.path): fmt.Sprintf("%x", sha256.Sum256(b.last))})
	return err
}

// besideChecks gives each large checkpoint its first push after hosts were lost, which is the one that needs top-ups.
func (c *besideCmd) besideChecks(ctx context.Context, rng *rand.Rand, s *samples) error {
	inUse := float64(c.Large) * float64(c.Data.Size)
	var l *stockLab
	return c.Rough.onFleet(ctx, rough, c.Target.sized(2*inUse, c.Rough.CacheShare*inUse), rng, func(hub *target) error {
		l = newStockLab(hub, c.Data, c.Large, rng)
		_, err := l.pushFirst(ctx)
		return err
	}, func(hub *target) error {
		small, err := newBystander(hub, "adapter.safetensors", func() []byte {
			f := checkpoint.New(rng.Uint64(), int64(c.Small), 1).Files[0]
			content := make([]byte, f.Size())
			_, _ = f.ReadAt(content, 0) // it fails only beyond the file's end
			return content
		})
		if err == nil {
			err = small.pushTimes(ctx, s, "small_alone_s", c.Alone)
		}
		var pushes []checkpoint.Push
		for repo := range c.Large {
			pushes = append(pushes, checkpoint.Push{Repo: repo, Change: checkpoint.Tensors})
		}
		for group := range slices.Chunk(pushes, c.AtOnce) {
			if err == nil {
				err = pushBeside(ctx, l, group, small, s)
			}
		}
		if err != nil {
			return err
		}
		return errors.Join(l.check(ctx), small.check(ctx))
	})
}

// pushBeside runs one small push after another, from when the group's pushes start until they have ended.
func pushBeside(ctx context.Context, l *stockLab, group []checkpoint.Push, small *bystander, s *samples) error {
	started := make(chan struct{})
	return withBackground(func() error {
		results, err := l.pushTogether(ctx, group, func() error { close(started); return nil })
		for _, r := range results {
			fmt.Printf("%-16s %6.2f s\n", "large_s", r.seconds)
			s.add("large_s", r.seconds)
		}
		return err
	}, func(done <-chan struct{}) (err error) {
		select {
		case <-started:
		case <-done:
		}
		for err == nil {
			select {
			case <-done:
				return nil
			default:
				err = small.push(ctx, s, "small_beside_s")
			}
		}
		return err
	})
}

// whenFull slows the hosts, so that Go clients of several users fill staging and then queue for room.
func (c *besideCmd) whenFull(ctx context.Context, rng *rand.Rand, s *samples) error {
	return c.Target.sized(float64(c.Capacity), float64(c.Capacity)).with(func(hub *target) (err error) {
		readme, err := newBystander(hub, "README.md", func() (text []byte) {
			for len(text) < 10_000 {
				text = fmt.Appendln(text, "The loss was", rng.Float64())
			}
			return text
		})
		if err == nil {
			err = readme.pushTimes(ctx, s, "readme_alone_s", c.Alone)
		}
		hosts := hub.cluster.Names("host")
		if err == nil {
			err = hub.cluster.Sim(slices.Concat([]string{"set"}, hosts, []string{"--bandwidth", strconv.FormatInt(int64(c.Trickle), 10)})...)
		}
		if err != nil {
			return err
		}
		seed := rng.Uint64()
		err = withBackground(func() error { return c.commitWhenFull(ctx, readme, s) },
			func(done <-chan struct{}) error { return c.keepFull(ctx, hub, seed, done) })
		if err := errors.Join(err, hub.cluster.Sim(append([]string{"reset"}, hosts...)...)); err != nil {
			return err
		}
		return readme.check(ctx)
	})
}

func (c *besideCmd) commitWhenFull(ctx context.Context, readme *bystander, s *samples) error {
	// Staging never looks quite full, since a stager keeps an eighth for repair and takes only whole bundles.
	hub := readme.target.cluster
	full, err := hub.AwaitWithin(ctx, func(st cluster.Status) bool { return 2*st.Staging.Used >= st.Staging.Capacity })
	if err == nil { // The queue behaves as it does in the long run only once it has begun to move.
		_, err = hub.AwaitWithin(ctx, func(st cluster.Status) bool { return st.Bundles.Placed > full.Bundles.Placed+2 })
	}
	for i := 0; i < c.Readmes && err == nil; i++ {
		clock.Sleep(ctx, 3*time.Second)
		st, failed := hub.Status()
		s.add("staging_share", float64(st.Staging.Used)/float64(st.Staging.Capacity))
		err = errors.Join(failed, readme.push(ctx, s, "readme_full_s"))
	}
	return err
}

// keepFull has each user upload a checkpoint that is far too large to end, until done is closed.
func (c *besideCmd) keepFull(ctx context.Context, hub *target, seed uint64, done <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	var users errgroup.Group
	for i := range c.Users {
		users.Go(func() error {
			user, token, err := hub.newUser()
			if err != nil {
				return err
			}
			client := hub.client(i, nil)
			client.Token = token
			_, err = push(ctx, client, user+"/large", checkpoint.New(seed+uint64(i), 100e9, 2).Files)
			if ctx.Err() != nil {
				return nil
			}
			return errors.Join(errors.New("an upload that was to keep staging full has ended"), err)
		})
	}
	<-done
	cancel()
	return users.Wait()
}
