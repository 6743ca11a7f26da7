package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/leaderapi"
)

// expectedDir holds a node's catalog as it was when the last backup began.
func (c *runCmd) expectedDir() string { return filepath.Join(c.controls.dir, "expected") }

// backUp times a backup. The writers pause until it has begun, and a follower's catalog is copied meanwhile, so that a
// restore can be compared with that copy.
func (c *runCmd) backUp(ctx context.Context, leader int, note *notes) error {
	const quiet = 2 * time.Second
	c.stopWriters()
	time.Sleep(quiet)
	follower := (leader + 1) % len(c.controls.procs)
	err := errors.Join(os.RemoveAll(c.expectedDir()), c.controls.procs[follower].Process.Signal(syscall.SIGSTOP))
	time.Sleep(signalTime)
	err = errors.Join(err, linkCatalog(c.controls.nodeDir(follower), c.expectedDir()))
	err = errors.Join(err, c.controls.procs[follower].Process.Signal(syscall.SIGCONT))
	if err != nil {
		return err
	}
	note.restart()
	resumed := make(chan struct{})
	time.AfterFunc(quiet, func() { c.startWriters(ctx); close(resumed) })
	b, err := remote.CallLong(ctx, c.catalog, backup.TakeMethod, struct{}{})
	note.lap("backup")
	note.add("backup_gb=%.2f", float64(b.Bytes)/1e9)
	<-resumed
	return err
}

// restore destroys all five catalogs, and follows the manual's steps with 20 hosts down during the restore itself.
func (c *runCmd) restore(ctx context.Context, note *notes) error {
	c.stopWriters()
	c.controls.stop()
	for i := range c.controls.procs {
		must(0, os.RemoveAll(c.controls.nodeDir(i)))
	}
	note.restart()
	away := c.fleet.hosts[1:][:storage.Shards-storage.ShardsNeeded]
	setDown(away, true)
	cmd := exec.CommandContext(ctx, c.Binary, "control", "restore", "--key", c.controls.keyFile(), "--dir", c.controls.nodeDir(0),
		"--hosts", hostName(0)+"="+c.fleet.hosts[0].server.URL)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	setDown(away, false)
	note.lap("restore")
	note.add("restore_memory_gb=%.2f", float64(peakMemory(cmd))/1e9)
	rows, err := compareCatalogs(c.expectedDir(), c.controls.nodeDir(0))
	note.add("equal_rows=%d", rows)
	if err != nil {
		return err
	}

	note.restart()
	for i := range c.controls.procs {
		c.controls.start(i)
	}
	if _, err := remote.Do(ctx, c.catalog, storage.CloseAttempts{}); err != nil {
		return err
	}
	note.lap("first_command")
	c.controls.settle(ctx)
	note.lap("all_voting")
	c.awaitNodes(ctx, c.fleet.hosts[:], isVerified)
	note.lap("verified")
	c.startWriters(ctx)
	c.awaitHealth(ctx)
	note.lap("healthy")
	return nil
}

// changedByRestore names the tables that a restore writes to: counters, recent results, nodes, gaps, backups, suspensions and the audit trail.
var changedByRestore = []byte{0x10, 0x11, 0x12, 0x13, 0x32, 0x33, 0x3f, 0x4f, 0xb8, 0xb9, 0xba, 0xbb}

// compareCatalogs fails unless two nodes' folders have the same rows in all other tables, and counts them.
func compareCatalogs(want, got string) (rows int, _ error) {
	var iters [2]*pebble.Iterator
	for i, dir := range []string{want, got} {
		db, err := openCatalog(dir)
		if err != nil {
			return 0, err
		}
		defer db.Close()
		iters[i] = must(db.NewIter(&pebble.IterOptions{LowerBound: metaKey}))
		defer iters[i].Close()
	}
	var differences error
	a, b := iters[0], iters[1]
	for table := int(metaKey[0]); table <= 0xff; table++ {
		if bytes.IndexByte(changedByRestore, byte(table)) >= 0 {
			continue
		}
		inTable := func(it *pebble.Iterator) bool { return it.Valid() && it.Key()[0] == byte(table) }
		a.SeekGE([]byte{byte(table)})
		b.SeekGE([]byte{byte(table)})
		for ; inTable(a) && inTable(b) && bytes.Equal(a.Key(), b.Key()) && bytes.Equal(a.Value(), b.Value()); rows++ {
			a.Next()
			b.Next()
		}
		if inTable(a) || inTable(b) {
			differences = errors.Join(differences, fmt.Errorf("table %#x was restored with other rows", table))
		}
		differences = errors.Join(differences, a.Error(), b.Error())
	}
	return rows, differences
}

func (c *runCmd) fsck(ctx context.Context, note *notes) error {
	r, err := remote.CallLong(ctx, c.catalog, leaderapi.FsckMethod, leaderapi.FsckRequest{})
	if err == nil && (r.Lost > 0 || r.BadPieces > 0 || r.BackupError != "") {
		err = fmt.Errorf("fsck found %d lost files and %d bad pieces. %s", r.Lost, r.BadPieces, r.BackupError)
	}
	note.add("files=%d bundles=%d at_risk=%d", r.Files, r.Bundles, r.AtRisk)
	return err
}
