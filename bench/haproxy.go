package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/test/cluster"
)

// behindHAProxy runs job while clients reach the two gateways through deploy/haproxy.cfg, with TLS on both sides of it.
func (t *target) behindHAProxy(ctx context.Context, program string, job func() error) error {
	root, err := cluster.Root()
	if err != nil {
		return err
	}
	config, err := os.ReadFile(filepath.Join(root, "deploy", "haproxy.cfg"))
	if err != nil {
		return err
	}
	if _, err := cluster.IssueCertificate(t.work); err != nil {
		return err
	}
	cert := filepath.Join(t.work, "hub.pem")
	// This process and every client that it starts trust the certificate.
	if err := errors.Join(os.Setenv("SSL_CERT_FILE", filepath.Join(t.work, "ca.pem")), t.runGateways("--tls-cert", cert, "--tls-key", cert)); err != nil {
		return err
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	gateways, front := t.endpoints, free.Addr().String()
	for pattern, ours := range map[string]string{
		`bind :443`: "bind " + front, `/etc/haproxy`: t.work, `hub\.example\.com`: "hub", `/run/haproxy/`: "", `MAXCONN 100000`: "MAXCONN 2000",
		`10\.0\.2\.1:443`: strings.TrimPrefix(gateways[0], "http://"), `10\.0\.2\.2:443`: strings.TrimPrefix(gateways[1], "http://"),
	} {
		theirs := regexp.MustCompile(pattern)
		if !theirs.Match(config) {
			return fmt.Errorf("deploy/haproxy.cfg no longer has %q", pattern)
		}
		config = theirs.ReplaceAllLiteral(config, []byte(ours))
	}
	cmd := exec.Command(program, "-db", "-f", "haproxy.cfg")
	cmd.Dir, cmd.SysProcAttr = t.work, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(free.Close(), os.WriteFile(filepath.Join(t.work, "haproxy.cfg"), config, 0o600), cmd.Start()); err != nil {
		return err
	}
	defer func() {
		_, _ = cmd.Process.Kill(), cmd.Wait() // Wait reports the kill
	}()
	t.endpoints, t.cluster.Endpoint = []string{"https://" + front}, "https://"+front
	if err := clock.Retry(ctx, 100, clock.Steady(100*time.Millisecond), func() error {
		resp, err := http.Get(t.endpoints[0] + "/readyz")
		if err != nil {
			return err
		}
		resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	}); err != nil {
		return fmt.Errorf("HAProxy does not answer: %w", err)
	}
	return job()
}
