package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/stockmimic"
	"granary/internal/clock"
)

// serveCmd times one warm gateway, and nginx with the same ranges as files. The
// server has the first cores to itself, and the clients have the others.
type serveCmd struct {
	Data        dataFlags     `embed:""`
	Cores       int           `default:"8" help:"Cores for the server."`
	Connections int           `default:"256" help:"Each fetches range after range, from a starting point of its own."`
	For         time.Duration `default:"4s" help:"How long each server is timed."`
	Nginx       string        `placeholder:"PROGRAM" help:"Compare with this nginx."`
	Target      targetFlags   `embed:""`
}

// blob is one range of one bundle.
type blob struct {
	path, ranges string
	sum          uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// comparison is what the timings of Granary and of nginx share.
type comparison struct {
	*serveCmd
	out       *figures
	dir       string
	blobs     []blob
	cert, key string
	trust     *tls.Config
}

func (c *serveCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	c.Target.Gateways = 1
	return c.Target.with(func(t *target) error {
		if !t.local || c.Cores >= runtime.NumCPU() {
			return errors.New("this needs a cluster of its own, and cores left for the clients")
		}
		repo, cp := t.repo(), c.Data.checkpoint(rng)
		if _, err := push(ctx, t.client(0, nil), repo, cp.Files); err != nil {
			return err
		}
		r := &comparison{serveCmd: c, out: out, dir: t.work}
		_, drainErr := t.drain()
		_, checkErr := download(ctx, t.client(0, nil), repo, digests(cp), false)
		if err := errors.Join(drainErr, checkErr, r.collect(ctx, t.client(0, nil), repo), r.writeCertificate(), t.cluster.Terminate("gateway-0")); err != nil {
			return err
		}
		if err := pin(os.Getpid(), c.Cores, runtime.NumCPU()); err != nil {
			return err
		}
		gateway := []string{c.Target.Binary, "node", "gateway", "--config", filepath.Join(t.cluster.Dir, "config", "gateway-0.json")}
		address := strings.TrimPrefix(t.endpoint(0), "http://")
		err := errors.Join(
			r.time(ctx, "granary", "http://"+address, gateway...),
			r.time(ctx, "granary_tls", "https://"+address, append(gateway, "--tls-cert", r.cert, "--tls-key", r.key)...))
		if c.Nginx == "" {
			return err
		}
		for i := range r.blobs {
			r.blobs[i].path, r.blobs[i].ranges = fmt.Sprint("/blob-", i), ""
		}
		return errors.Join(err, r.nginx(ctx, "nginx", address, "on", false), r.nginx(ctx, "nginx_copying", address, "off", false),
			r.nginx(ctx, "nginx_tls", address, "off", true))
	})
}

// pin keeps a process on cores [from, to). Threads may end while taskset walks them, so it tries again.
func pin(pid, from, to int) (err error) {
	for range 5 {
		if err = exec.Command("taskset", "-a", "-p", "-c", coreList(from, to), strconv.Itoa(pid)).Run(); err == nil {
			break
		}
	}
	return err
}

// collect fetches the ranges of each file's first reconstruction, and saves them for nginx.
func (r *comparison) collect(ctx context.Context, client *stockmimic.Client, repo string) error {
	snapshot, err := client.Snapshot(ctx, repo, "main")
	if err != nil {
		return err
	}
	save := func(link string, bytes stockmimic.Span) error {
		b := blob{ranges: fmt.Sprintf("bytes=%d-%d", bytes.Start, bytes.End)}
		return client.Do(ctx, stockmimic.Request{Method: http.MethodGet, URL: link, Range: b.ranges}, func(resp *http.Response) error {
			data, err := io.ReadAll(resp.Body)
			u, urlErr := url.Parse(link)
			if err := errors.Join(err, urlErr); err != nil {
				return err
			}
			b.path, b.sum = u.RequestURI(), crc32.Checksum(data, castagnoli)
			r.blobs = append(r.blobs, b)
			return os.WriteFile(filepath.Join(r.dir, fmt.Sprint("blob-", len(r.blobs)-1)), data, 0o600)
		})
	}
	for _, e := range snapshot.Files {
		if e.XetHash == "" {
			continue
		}
		plan, err := snapshot.Plan(ctx, e)
		for _, fetches := range plan.Xorbs {
			for _, f := range fetches {
				for _, part := range f.Ranges {
					err = errors.Join(err, save(f.URL, part.Bytes))
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeCertificate writes the standard library's test certificate for 127.0.0.1 to files, and makes the clients trust
// it.
func (r *comparison) writeCertificate() error {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	r.trust = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	r.trust.RootCAs.AddCert(s.Certificate())
	r.cert, r.key = filepath.Join(r.dir, "cert.pem"), filepath.Join(r.dir, "key.pem")
	key, err := x509.MarshalPKCS8PrivateKey(s.TLS.Certificates[0].PrivateKey)
	return errors.Join(err,
		os.WriteFile(r.cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw}), 0o600),
		os.WriteFile(r.key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

const nginxConfig = `daemon off; user %[7]s; worker_processes %[1]d; pid %[2]s/nginx.pid; error_log stderr crit;
events { worker_connections 16384; }
http {
	access_log off; sendfile %[3]s; tcp_nopush on; output_buffers 1 512k; keepalive_requests 1000000;
	client_body_temp_path %[2]s/tmp; proxy_temp_path %[2]s/tmp; fastcgi_temp_path %[2]s/tmp; uwsgi_temp_path %[2]s/tmp; scgi_temp_path %[2]s/tmp;
	ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256; ssl_certificate %[5]s; ssl_certificate_key %[6]s;
	server { listen %[4]s reuseport; root %[2]s; }
}
`

func (r *comparison) nginx(ctx context.Context, name, address, sendfile string, secure bool) error {
	base, path := "http://"+address, filepath.Join(r.dir, "nginx.conf")
	if secure {
		base, address = "https://"+address, address+" ssl"
	}
	me, err := user.Current()
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, fmt.Appendf(nil, nginxConfig, r.Cores, r.dir, sendfile, address, r.cert, r.key, me.Username), 0o600); err != nil {
		return err
	}
	return r.time(ctx, name, base, r.Nginx, "-e", "stderr", "-c", path)
}

// time starts a server on its cores, warms it, and records its rate and its processor time.
func (r *comparison) time(ctx context.Context, name, base string, command ...string) error {
	server := exec.Command("taskset", append([]string{"-c", fmt.Sprint("0-", r.Cores-1)}, command...)...)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := server.Start(); err != nil {
		return err
	}
	defer server.Wait()                          //nolint:errcheck // it reports the signal
	defer server.Process.Signal(syscall.SIGTERM) //nolint:errcheck // it may have failed to start
	for range 100 {
		if conn, err := net.Dial("tcp", base[strings.LastIndexByte(base, '/')+1:]); err == nil {
			conn.Close()
			break
		}
		clock.Sleep(ctx, 100*time.Millisecond)
	}
	transport := stockmimic.NewTransport()
	transport.TLSClientConfig = r.trust
	defer transport.CloseIdleConnections()
	client := &stockmimic.Client{Transport: transport}
	if _, err := r.load(ctx, client, base, r.For/2); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	before, start := cpuWithChildren(server.Process.Pid), time.Now()
	bytes, err := r.load(ctx, client, base, r.For)
	r.out.set(name+"_gb_per_s", gb(bytes)/time.Since(start).Seconds())
	r.out.set(name+"_cpu_s_per_gb", (cpuWithChildren(server.Process.Pid)-before)/gb(bytes))
	return err
}

func (r *comparison) load(ctx context.Context, client *stockmimic.Client, base string, d time.Duration) (int64, error) {
	var total atomic.Int64
	g, ctx := errgroup.WithContext(ctx)
	end := time.Now().Add(d)
	for i := range r.Connections {
		g.Go(func() (err error) {
			buf := make([]byte, 256<<10)
			for next := i; err == nil && time.Now().Before(end); next++ {
				b := r.blobs[next%len(r.blobs)]
				err = client.Do(ctx, stockmimic.Request{Method: http.MethodGet, URL: base + b.path, Range: b.ranges}, func(resp *http.Response) error {
					sum := crc32.New(castagnoli)
					n, err := io.CopyBuffer(sum, resp.Body, buf)
					total.Add(n)
					if err == nil && sum.Sum32() != b.sum {
						return stockmimic.ErrWrongBytes
					}
					return err
				})
			}
			return err
		})
	}
	err := g.Wait()
	return total.Load(), err
}

// cpuWithChildren returns the processor seconds of a process and of the children that its first thread started.
func cpuWithChildren(pid int) float64 {
	seconds := cpuSeconds(pid)
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for text := range strings.FieldsSeq(string(children)) {
		child, _ := strconv.Atoi(text)
		seconds += cpuSeconds(child)
	}
	return seconds
}
