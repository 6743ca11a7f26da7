package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/node"
)

func takeBackup(ctx context.Context, leader *remote.Client) (storage.Backup, error) {
	defer waiting(func() string { return "Backing up" })()
	return remote.CallLong(ctx, leader, backup.TakeMethod, struct{}{})
}

type controlBackup struct{ keyHolder }

func (c *controlBackup) Run(ctx context.Context) error {
	leader, err := c.reachLeader(ctx)
	if err != nil {
		return err
	}
	b, err := takeBackup(ctx, leader)
	return confirm(err, "Backup %d holds %s, as of %s.", b.ID, size(b.Bytes), b.Time.Format(time.RFC3339))
}

type controlGiveUp struct{ keyHolder }

// Run checks every file first, because a backup that it gives up may be the only way to get a lost file back. It ends by
// taking a backup, so that a later restore knows that the lost commits were given up.
func (c *controlGiveUp) Run(ctx context.Context) error {
	leader, err := c.reachLeader(ctx)
	if err != nil {
		return err
	}
	meta, err := remote.Read(ctx, leader, catalog.GetMeta{})
	if err != nil {
		return err
	}
	stop := waiting(func() string { return "Checking every file" })
	report, err := remote.CallLong(ctx, leader, leaderapi.FsckMethod, leaderapi.FsckRequest{})
	stop()
	if err != nil {
		return err
	}
	if report.Lost > 0 {
		return fmt.Errorf("nothing was given up, because %d files cannot be read and a backup of the lost commits may have them; "+
			"`granary fsck` names them: start their hosts, restore the backup that `granary status` names, or upload or purge them", report.Lost)
	}
	if _, err := remote.Do(ctx, leader, storage.GiveUpLostCommands{Through: meta.LastID}); err != nil {
		return err
	}
	if _, err := takeBackup(ctx, leader); err != nil {
		return fmt.Errorf("the lost commits are given up, but %w", err)
	}
	return confirm(nil, "Gave up the lost commits. Their backups now expire like any other, and cleanup then frees their files.")
}

type controlRestore struct {
	keyHolder
	Dir    string   `default:"/var/lib/granary/control" type:"path" help:"The empty folder of one stopped control node. The default is the one that the systemd unit uses."`
	Hosts  []string `required:"" placeholder:"NAME=ADDR" help:"A few hosts to start from. The rest are found from the backup."`
	Backup uint64   `placeholder:"ID" help:"The backup to restore (default: the newest, if all are of one history)."`
}

func (c *controlRestore) Run(ctx context.Context) error {
	key, _, err := c.Read()
	if err != nil {
		return err
	}
	client, controls, _ := c.connect()
	for _, st := range consensus.ReadStatuses(ctx, client, controls) {
		if st.Applied > 0 {
			return fmt.Errorf("%s still has a catalog, which a restore would replace; `granary control status` says how to go on from it", st.Self)
		}
	}
	if err := checkRestoreDir(c.Dir); err != nil {
		return err
	}
	restore := backup.Restore{Dir: c.Dir, Secret: key.Root(), Keys: key.Backups, ID: c.Backup,
		Progress: func(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }}
	for _, text := range c.Hosts {
		host, err := node.ParsePeer("host", text)
		if err != nil {
			return err
		}
		restore.Hosts = append(restore.Hosts, host)
	}
	b, err := restore.Run(ctx)
	return confirm(errors.Join(err, giveToOwner(c.Dir)), `Restored the catalog into %s, as of %s. Next:
  1. Start the control node that uses this folder, and the others on empty folders.
  2. Restart the stagers and gateways.
  3. Every account is now suspended. Get in with 'granary admin-token'. Revoke, remove and disable again the tokens, members
     and users that had been since the backup, and then run 'granary reinstate --all'.
  4. Run 'granary host add' for each host that is newer than the last backup, and then 'granary fsck'.
  5. Every repository is now private. Once owners have made private and purged again what they had since the backup,
     run 'granary republish --all'. If the hub mirrors another, add the lost users and organisations, and then run 'granary republish --upstream'.
  6. Once you are sure of this backup, run 'granary control give-up' to free what was written after it.
Every later change is undone, those of visibility too, and purged files are back.`, c.Dir, b.Time.Format(time.RFC3339))
}

// checkRestoreDir refuses the folder above a node's, where no node would find the catalog.
func checkRestoreDir(dir string) error {
	for _, role := range []string{"control", "stager", "gateway", "host"} {
		if info, err := os.Stat(filepath.Join(dir, role)); err == nil && info.IsDir() {
			return fmt.Errorf("%s holds the folders of nodes; give --dir a control node's own, such as %s", dir, filepath.Join(dir, "control"))
		}
	}
	return nil
}

// giveToOwner hands what root has written to the folder's owner. The node runs
// as that user, and systemd looks no deeper than the folder when it sets owners.
func giveToOwner(dir string) error {
	var owner syscall.Stat_t
	if os.Geteuid() != 0 || syscall.Stat(dir, &owner) != nil {
		return nil
	}
	return filepath.WalkDir(dir+"/", func(path string, _ fs.DirEntry, err error) error {
		return cmp.Or(err, os.Lchown(path, int(owner.Uid), int(owner.Gid)))
	})
}
