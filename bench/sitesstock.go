package main

// This file ships steps to a site of stock clients, which have one follower as their endpoint, or else the hub.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/internal/parallel"
	"granary/test/cluster"
)

// stockSite uses two of the run's sites. The first has a lone follower, whose parts are one copy of a step.
type stockSite struct {
	*sitesRun
	lone, served *site
	clients      []cluster.Client
}

func (r *sitesRun) measureStock(ctx context.Context, first *checkpoint.Checkpoint, out *figures) error {
	s := &stockSite{sitesRun: r, lone: r.sites[0], served: r.sites[1]}
	if err := r.push(ctx, first); err != nil {
		return err
	}
	if err := errors.Join(r.addFollower(ctx, s.lone), s.start(ctx)); err != nil {
		return err
	}
	for _, f := range append(s.lone.servers, s.served.servers...) {
		if _, err := (followers{f}).awaitCommit(r.commit); err != nil {
			return err
		}
	}
	for range r.Steps {
		if err := errors.Join(clock.Sleep(ctx, r.Pause), r.pushNext(ctx)); err != nil {
			return err
		}
		if err := s.download(ctx); err != nil {
			return err
		}
	}
	r.print()
	for _, name := range []string{"step_x", "step_up_x", "step_s"} {
		out.set("worst_"+name, r.quantile(name, 1))
	}
	return nil
}

// start makes the clients, and starts their follower if they have one.
func (s *stockSite) start(ctx context.Context) error {
	endpoint, env := s.served.link.url, []string(nil)
	if !s.Direct {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		free.Close()
		if _, err := cluster.IssueCertificate(s.hub.work); err != nil {
			return err
		}
		client, pem := s.hub.researcher(s.trainer.repo).client, filepath.Join(s.hub.work, "hub.pem")
		client.Endpoint, client.Binary = endpoint, s.hub.binary
		w, err := startWorker(client.PullCommand(ctx, s.trainer.repo, "--follow", "--json", "--keep=2", "--site", s.served.name,
			"--serve", free.Addr().String(), "--tls-cert", pem, "--tls-key", pem))
		if err != nil {
			return err
		}
		s.served.servers = followers{{worker: w}}
		endpoint, env = "https://"+free.Addr().String(), []string{"SSL_CERT_FILE=" + filepath.Join(s.hub.work, "ca.pem")}
	}
	for range s.Stock {
		client := s.hub.researcher(s.trainer.repo).client
		client.Endpoint, client.Env = endpoint, env
		s.clients = append(s.clients, client)
	}
	return nil
}

// download has all clients take the step that has just been committed. They begin with empty caches, since no file is unchanged.
func (s *stockSite) download(ctx context.Context) error {
	dirs, cpu, began := make([]string, len(s.clients)), s.served.servers.cpu(), time.Now()
	s.served.link.up.Store(0)
	err := parallel.For(ctx, len(dirs), len(dirs), func(ctx context.Context, i int) (err error) {
		dirs[i], err = cluster.Output(s.clients[i].Command(ctx, "hf", "download", s.trainer.repo, "--quiet"))
		return err
	})
	if err != nil {
		return err
	}
	s.add("step_s", time.Since(began).Seconds())
	s.add("follower_cpu_s", s.served.servers.cpu()-cpu)
	down, up := s.served.link.down.Load(), s.served.link.up.Load()
	if _, err := s.lone.servers.awaitCommit(s.commit); err != nil {
		return err
	}
	patch := float64(s.lone.parts.Load())
	s.add("patch_mb", patch/1e6)
	s.add("step_x", float64(down)/patch)
	s.add("step_up_x", float64(up)/patch)
	for i, dir := range dirs {
		if err := errors.Join(followers{{dir: dir}}.check(s.saved), os.RemoveAll(s.clients[i].Home)); err != nil {
			return fmt.Errorf("client %d: %w", i, err)
		}
	}
	return nil
}
