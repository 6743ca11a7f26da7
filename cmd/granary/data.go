package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"granary/internal/catalog/repos"
	"granary/internal/client/admincall"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "inspect", "Show where a file's bytes lie.", &inspectCmd{})
	addCommand(operating, "gc", "Run one whole cleanup pass, and wait for it.", &gcCmd{})
	addCommand(operating, "fsck", "Check that every committed file can be rebuilt.", &fsckCmd{})
}

// revision is embedded by commands that name a repository at some revision.
type revision struct {
	Repo     string `arg:"" help:"Such as admin/model, or datasets/admin/corpus."`
	Revision string `default:"main" help:"A branch, tag or commit id."`
	repoType
}

func (r revision) repo() (repos.RepoType, string) { return r.split(r.Repo) }

type inspectCmd struct {
	report
	revision
	Path string `arg:"" help:"The file's path in the repository."`
}

func (c *inspectCmd) Run(ctx context.Context) error {
	kind, name := c.repo()
	f, err := admincall.Call(ctx, c.Client, admin.InspectRoute, admin.Inspection{Type: kind, Repo: name, Revision: c.Revision, Path: c.Path})
	return c.print(f, err, func(t *table) {
		t.row("SHA-256", f.SHA256)
		t.row("Size", size(f.Size)+share(f.Size-f.NewBytes, f.Size, ", of which %.0f%% was already stored or repeats"))
		t.row()
		if len(f.Bundles) == 0 {
			t.row("It is small enough to be kept in the catalog.")
			return
		}
		t.row("BUNDLE", "SIZE", "STATE", "WITHIN REACH", "STAGERS", "HOSTS")
		for _, b := range f.Bundles {
			printBundle(t, "", b)
		}
		if slices.ContainsFunc(f.Bundles, func(b leaderapi.BundleInfo) bool { return b.Patch != nil }) {
			t.row()
			t.row("A patch is kept in a pack, and says how its bundle differs from the bases. Reading needs every pack and base that is listed.")
		}
	})
}

// printBundle prints a bundle's row. Under that of a patched one come those of its packs and its bases.
func printBundle(t *table, label string, b leaderapi.BundleInfo) {
	if b.Patch == nil {
		t.row(label+b.Hash[:16], size(b.Size), b.State, withinReach(b), cmp.Or(some(b.Stagers), "-"), cmp.Or(some(b.Hosts), "-"))
		return
	}
	t.row(b.Hash[:16], size(b.Size)+", stored as a "+size(b.Patch.Size)+" patch", b.State, withinReach(b), "-", "-")
	printBundle(t, "  pack ", b.Patch.Carriers[0])
	for _, carrier := range b.Patch.Carriers[1:] {
		if slices.Contains(b.Patch.Packs, carrier.Hash) {
			printBundle(t, "  pack ", carrier)
		} else {
			printBundle(t, "  base ", carrier)
		}
	}
}

type gcCmd struct{ report }

func (*gcCmd) Help() string {
	return "A pass retires what nothing refers to, and deletes or compacts what an earlier pass retired at least --gc-grace ago. It is safe beside uploads."
}

func (c *gcCmd) Run(ctx context.Context) error {
	stop := waiting(func() string { return "Cleaning up" })
	r, err := admincall.Call(ctx, c.Client, admin.GCRoute, struct{}{})
	stop()
	err = c.print(r, err, func(t *table) {
		if r.ExpiredFiles > 0 {
			t.row("Purged", fmt.Sprintf("%s (%s) that retention rules do not keep", count(r.ExpiredFiles, "file"), size(r.ExpiredBytes)))
		}
		t.row("Deleted", fmt.Sprintf("%s and %s (%s), and %s", count(r.DeletedFiles, "file"),
			count(r.DeletedBundles, "bundle"), size(r.DeletedBytes), count(r.StrayPieces, "stray piece")))
		t.row("Retired", fmt.Sprintf("%s and %s, which a pass deletes after the grace",
			count(r.RetiredFiles, "file"), count(r.RetiredBundles, "bundle")))
		if r.CompactedBundles > 0 {
			t.row("Compacted", fmt.Sprintf("%s, by %s", count(r.CompactedBundles, "bundle"), size(r.CompactedBytes)))
		}
		if r.CompactionsLeft > 0 {
			t.row("Still due", count(r.CompactionsLeft, "compaction")+", which will run in the background or in the next pass")
		}
		if r.BytesForBackups > 0 {
			t.row("Kept", size(r.BytesForBackups)+" of deleted or replaced bundles, until the backups that need them expire")
		}
		if len(r.Unreached) > 0 {
			t.row("Unreached", some(r.Unreached)+"; they are cleaned when they return")
		}
		printDoubts(t, r.RetentionDoubts)
	})
	if err == nil && len(r.RetentionLeft) > 0 {
		return fmt.Errorf("retention did not finish in %s, because branches, tags or rules kept changing there: run gc again", some(r.RetentionLeft))
	}
	return err
}

type fsckCmd struct {
	report
	Deep bool `help:"Read every piece and rebuild every bundle. Otherwise nodes only list what they hold."`
}

func (c *fsckCmd) Run(ctx context.Context) error {
	stop := waiting(func() string { return "Checking" })
	r, err := admincall.Call(ctx, c.Client, admin.FsckRoute, leaderapi.FsckRequest{Deep: c.Deep})
	stop()
	r = r.ForOperator()
	err = c.print(r, err, func(t *table) {
		if len(r.Problems) > 0 {
			t.row("STATE", "SHARDS", "COPIES", "REPOSITORY", "FILE")
		}
		for _, p := range r.Problems {
			state := "at risk"
			if p.Lost {
				state = "LOST"
			} else if p.Unanswered {
				state = "NO ANSWER"
			}
			t.row(state, p.Shards, p.Copies, p.Repo, cmp.Or(p.Path, "sha256:"+p.SHA256))
		}
		if len(r.Unreached) > 0 {
			t.row("Not counted, as they did not answer: " + some(r.Unreached))
		}
		if r.BackupError != "" {
			t.row("The backups are not fully checked and mended: " + strings.ReplaceAll(r.BackupError, "\n", "; "))
		}
		for _, warning := range leaderapi.BackupWarnings(r.Backups) {
			t.row(warning)
		}
		unanswered := ""
		if r.Unanswered > 0 {
			unanswered = fmt.Sprintf(" %d with no answer,", r.Unanswered)
		}
		t.row(fmt.Sprintf("Checked %s in %s: %d lost,%s %d short of pieces; %s newly found.",
			count(r.Files, "file"), count(r.Bundles, "bundle"), r.Lost, unanswered, r.AtRisk, count(r.BadPieces, "bad piece")))
	})
	if err == nil && r.Lost > 0 {
		return fmt.Errorf("%s cannot be rebuilt", count(r.Lost, "file"))
	} else if err == nil && r.Unanswered > 0 {
		return fmt.Errorf("%s could not be read, because too few nodes gave an answer: mend those nodes and run fsck again", count(r.Unanswered, "file"))
	}
	return err
}
