package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"granary/internal/clock"
	"granary/internal/dev/up"
)

// S3 is a running S3 server, the Versity gateway. Each folder in its root is a bucket, and each file in that an object.
type S3 struct {
	root     string
	port     int
	reserved up.Reservation
	server   *exec.Cmd
}

const s3Access, s3Secret = "granary", "only-for-tests"

// StartS3 returns once the server listens.
func StartS3(root string) (s *S3, err error) {
	s = &S3{root: root}
	keys := fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", s3Access, s3Secret)
	if err := os.WriteFile(s.credentials(), keys, 0o600); err != nil {
		return nil, err
	}
	if s.reserved, err = up.Reserve([]*int{&s.port}); err != nil {
		return nil, err
	}
	if err := s.Restart(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Restart kills the server if it runs, and starts it on the same port, with any further flags.
func (s *S3) Restart(flags ...string) error {
	s.Kill()
	root, err := Root()
	if err != nil {
		return err
	}
	// Tests move and copy the files, so the server must keep nothing beside them.
	args := slices.Concat([]string{"--quiet", "--keep-alive", "--port", s.listen(), "--access", s3Access, "--secret", s3Secret},
		flags, []string{"posix", "--nometa", s.root})
	cmd := exec.Command(filepath.Join(root, ".tools", "versitygw"), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return errors.Join(err, errors.New("`make .tools/versitygw` installs it"))
	}
	s.server = cmd
	const pause = 20 * time.Millisecond
	return clock.Retry(context.Background(), int(Patience/pause), clock.Steady(pause), func() error {
		conn, err := net.Dial("tcp", s.listen())
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// Kill ends the server, and keeps its port for Restart.
func (s *S3) Kill() {
	if s.server != nil {
		_, _ = s.server.Process.Kill(), s.server.Wait() // it may have ended already
		s.server = nil
	}
}

// Close ends the server for good.
func (s *S3) Close() {
	s.Kill()
	s.reserved.Release()
	s.reserved = nil
}

// Address is what --dir takes for a folder, which starts with its bucket.
func (s *S3) Address(folder string) string {
	return "s3://" + folder + "?" + url.Values{"endpoint": {"http://" + s.listen()}, "credentials": {s.credentials()}}.Encode()
}

func (s *S3) listen() string { return fmt.Sprint("127.0.0.1:", s.port) }

func (s *S3) credentials() string { return filepath.Join(s.root, "s3-credentials") }
