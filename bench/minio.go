package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/internal/dev/sim"
)

// minioCmd runs MinIO with 8+8 coding on 16 one-drive nodes, each behind the
// fault injection that Granary's hosts have. The client talks to the first node
// directly. MinIO's small messages go over WebSockets, which are not delayed.
type minioCmd struct {
	Binary        string        `default:"minio" help:"The MinIO server."`
	First         netip.Addr    `required:"" help:"The first of 16 consecutive addresses of this machine or network namespace, one for each node."`
	Bundle        size          `default:"64MB" help:"Size of an object."`
	Rounds        int           `default:"5" help:"Objects for each condition."`
	HostLatency   time.Duration `default:"50ms" help:"A healthy node's delay."`
	HostBandwidth size          `default:"12.5MB" help:"A healthy node's bytes a second. The slow one has a twentieth."`
}

func (c *minioCmd) Run(ctx context.Context, out *figures) error {
	dir, err := os.MkdirTemp("", "granary-minio-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	m := &minio{password: rand.Text()}
	defer m.stop()
	if err := m.start(ctx, c, dir); err != nil {
		return err
	}
	var s samples
	data := make([]byte, c.Bundle)
	for round := range c.Rounds {
		for _, condition := range []string{"healthy", "slow"} {
			slow := m.links[1+round%(len(m.links)-1)]
			if condition == "slow" {
				if err := slow.Set(sim.Change{Bandwidth: new(int64(c.HostBandwidth) / 20)}); err != nil {
					return err
				}
			}
			rand.Read(data)
			path := fmt.Sprintf("/bench/%s-%d", condition, round)
			var got []byte
			put, putErr := timed(func() error { _, err := m.call(ctx, "PUT", path, data); return err })
			get, getErr := timed(func() (err error) { got, err = m.call(ctx, "GET", path, nil); return err })
			if err := errors.Join(putErr, getErr); err != nil || !bytes.Equal(got, data) {
				return errors.Join(fmt.Errorf("%s did not read back", path), err)
			}
			s.add("put_"+condition+"_s", put)
			s.add("get_"+condition+"_s", get)
			slow.Reset()
		}
	}
	s.print()
	for _, name := range []string{"put_healthy", "put_slow", "get_healthy", "get_slow"} {
		out.set(name+"_p50_s", s.median(name+"_s"))
		out.set(name+"_max_s", s.quantile(name+"_s", 1))
	}
	return nil
}

type minio struct {
	password, endpoint string
	links              []*sim.Node
	stops              []func()
}

// start runs the 16 nodes. Each listens on a port of 127.0.0.1. Its peers call the same port at the node's own address,
// where a proxy adds the latency and the cap on bandwidth.
func (m *minio) start(ctx context.Context, c *minioCmd, dir string) error {
	var addresses, drives []string
	for i, ip := 0, c.First; i < 16; i, ip = i+1, ip.Next() {
		l, err := net.Listen("tcp", netip.AddrPortFrom(ip, 0).String())
		if err != nil {
			return err
		}
		address := fmt.Sprintf("127.0.0.1:%d", l.Addr().(*net.TCPAddr).Port)
		link := sim.New(address, sim.Faults{Latency: c.HostLatency, Bandwidth: int64(c.HostBandwidth)}, nil)
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		server := &http.Server{Handler: link.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).EnableFullDuplex() // MinIO answers while it reads
			proxy.ServeHTTP(w, r)
		}))}
		go server.Serve(l) //nolint:errcheck // it reports the close
		m.links = append(m.links, link)
		m.stops = append(m.stops, func() { server.Close() })
		addresses = append(addresses, address)
		drives = append(drives, "http://"+l.Addr().String()+filepath.Join(dir, fmt.Sprint(i)))
	}
	for _, address := range addresses {
		cmd := exec.Command(c.Binary, append([]string{"server", "--quiet", "--address", address}, drives...)...)
		cmd.Env = []string{"HOME=" + dir, "MINIO_ROOT_USER=bench", "MINIO_ROOT_PASSWORD=" + m.password,
			"MINIO_STORAGE_CLASS_STANDARD=EC:8", "MINIO_CI_CD=on", "MINIO_UPDATE=off", "MINIO_BROWSER=off"}
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return err
		}
		m.stops = append(m.stops, func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	}
	m.endpoint = "http://" + addresses[0]
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		clock.Sleep(ctx, 10*time.Second) // long enough for every node to have found every drive
		if _, err := m.call(ctx, "PUT", "/bench", nil); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (m *minio) stop() {
	for _, stop := range m.stops {
		stop()
	}
}

func (m *minio) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	cmd := exec.CommandContext(ctx, "curl", "-sSf", "--noproxy", "*", "-m", "120", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "bench:"+m.password,
		"-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method, m.endpoint+path)
	if body != nil {
		cmd.Args = append(cmd.Args, "--data-binary", "@-")
		cmd.Stdin = bytes.NewReader(body)
	}
	cmd.Stderr = os.Stderr
	return cmd.Output()
}
