package e2e

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"granary/test/cluster"
)

func TestAFileSurvivesOnTenHostsInObjectStorageThatOneProcessServes(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 30, S3Hosts: 10, Args: []string{"--host-lost-after=1h"}})
	data, file := make([]byte, 8<<20), filepath.Join(t.TempDir(), "data.bin")
	rand.NewChaCha8([32]byte{}).Read(data)
	must(t, os.WriteFile(file, data, 0o600))
	_, err := c.Client(cluster.Current).HF("upload", "admin/model", file)
	must(t, err)
	_, err = c.Await(cluster.Whole)
	must(t, err)

	hosts, args := c.Names("host"), []string{"node", "hosts"}
	must(t, c.Kill(hosts...))
	for _, name := range hosts[20:] {
		args = append(args, filepath.Join(c.Dir, "config", name+".json"))
	}
	// They start during an outage of their storage.
	c.S3.Kill()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	t.Cleanup(func() { log.Close() })
	process := exec.Command(c.Program(), args...)
	process.Stderr, process.SysProcAttr = io.MultiWriter(t.Output(), log), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, process.Start())
	t.Cleanup(func() {
		must(t, process.Process.Signal(syscall.SIGTERM))
		must(t, process.Wait())
	})
	await(t, c, func(cluster.Status) bool {
		said, _ := os.ReadFile(log.Name())
		return bytes.Contains(said, []byte("will be started again"))
	})
	must(t, c.S3.Restart())
	_, err = c.Await(func(cluster.Status) bool { _, err := c.Granary("fsck", "--deep"); return err == nil })
	must(t, err)
	must(t, c.Sim("drop-caches"))
	dir := t.TempDir()
	_, err = c.Client(cluster.Current).HF("download", "admin/model", "--local-dir", dir)
	must(t, err)
	if got, err := os.ReadFile(filepath.Join(dir, "data.bin")); !bytes.Equal(got, data) {
		t.Error("the download has other bytes", err)
	}
	c.S3.Kill()
	if out, err := c.Granary("fsck", "--deep"); err == nil {
		t.Errorf("the shards did not come through the S3 server: %s", out)
	}
}
