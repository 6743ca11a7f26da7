package upkeep

import (
	"context"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep/cleanup"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/notify"
	"granary/internal/control/upkeep/patching"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/control/upkeep/verify"
)

// stagersEvery is the pause between the inventories of stagers. It is short because a stray on a stager takes room from
// uploads.
const stagersEvery = 2 * time.Second

// Chores is all the background work of one tenure, wired together.
type Chores struct {
	Tenure     *tenure.Tenure
	Disks      *disks.Client
	Index      *shardindex.Index
	Dispatcher *dispatch.Dispatcher

	Health   *health.Monitor
	Examiner *health.Examiner

	Surveyor *repair.Surveyor
	TopUps   *repair.TopUps
	Rescuer  *repair.Rescuer

	History *patching.History

	Marker    *verify.Marker
	Doubts    *verify.Doubts
	Inventory *verify.Inventory
	Auditor   *verify.Auditor
	Fsck      *verify.Fsck

	Cleaner   *cleanup.Cleaner
	Estimator *cleanup.Estimator

	Orphans       *recovery.Orphans
	Confirmer     *recovery.Confirmer
	OtherCatalogs *recovery.OtherCatalogs

	Webhooks *notify.Sender
	Reporter *Reporter
}

// NewChores wires up the chores for a tenure that lasts until ctx ends. It starts none of them.
// Health.Refresh must succeed once before any is used, because they all need a picture.
func NewChores(ctx context.Context, cfg Config) *Chores {
	settings := cfg.withDefaults()
	soon := settings.HostLostAfter / 12 // five minutes by default
	t := tenure.New(ctx, cfg.Cluster, cfg.View)
	c := &Chores{Tenure: t}

	c.Health = health.NewMonitor(t, health.Delays{Host: settings.HostLostAfter, Hub: settings.StagerLostAfter})
	picture := c.Health.Picture
	c.Disks = disks.NewClient(t, picture)
	c.Index = shardindex.New(t, cfg.Feed)
	c.Examiner = health.NewExaminer(t, c.Health, c.Disks)
	c.Marker = verify.NewMarker(t, c.Health)
	c.Doubts = verify.NewDoubts(c.Marker, c.Disks)
	c.Dispatcher = dispatch.New(t, dispatch.Config{Picture: picture, Recorder: c.Doubts,
		Bandwidth: settings.RepairBandwidth, MaxBackoff: settings.HostLostAfter / 2})

	c.Orphans = recovery.NewOrphans(t, picture, c.Disks, c.Marker)
	c.Inventory = verify.NewInventory(t, verify.InventoryConfig{Health: c.Health, Disks: c.Disks, Index: c.Index,
		Dispatcher: c.Dispatcher, Marker: c.Marker, Orphans: c.Orphans})
	c.Confirmer = recovery.NewConfirmer(t, picture, c.Disks, c.Marker, c.Inventory)
	c.OtherCatalogs = recovery.NewOtherCatalogs(t, picture, cfg.Backups)

	c.Surveyor = repair.NewSurveyor(t, picture, c.Index, c.Dispatcher, c.Marker)
	c.TopUps = repair.NewTopUps(t, picture, c.Dispatcher, c.Marker)
	c.Rescuer = repair.NewRescuer(t, c.Surveyor, c.Disks, c.Inventory.Strays(), soon)

	c.History = patching.NewHistory(t, picture, c.Dispatcher)

	c.Auditor = verify.NewAuditor(t, verify.AuditConfig{Picture: picture, Index: c.Index, Dispatcher: c.Dispatcher,
		Marker: c.Marker, Every: settings.AuditEvery, SpotCheckAfter: soon})
	c.Fsck = verify.NewFsck(c.Inventory, c.Auditor, c.Doubts, cfg.Backups, c.Rescuer)

	c.Cleaner = cleanup.NewCleaner(t, cleanup.Config{Picture: picture, Disks: c.Disks, Dispatcher: c.Dispatcher,
		Inventory: c.Inventory, Backups: cfg.Backups, Grace: settings.GCGrace, Every: settings.GCEvery})
	c.Estimator = cleanup.NewEstimator(t, c.Disks.Examiner)

	c.Webhooks = notify.NewSender(t)
	c.Reporter = &Reporter{cfg: cfg, chores: c}
	return c
}

// run does every chore until the tenure ends.
func (c *Chores) run(cfg Config) {
	const tick = tenure.Tick
	t, ctx := c.Tenure, c.Tenure.Context()

	t.Every(tick, "indexing shards", func() error { return c.Index.CatchUp(ctx) })
	t.Every(tick, "handing out jobs", func() error { c.Dispatcher.Assign(); return nil })

	// Health.
	t.Every(tick, "probing", c.Health.StartProbes)
	t.Every(tick, "recording nodes", c.Health.RecordNodes)
	t.Every(tick, "recording hosts' keys", c.Health.RecordKeys)
	t.Every(time.Second, "respelling failure domains", c.Health.RespellDomains)
	t.Every(time.Second, "recording full hosts", c.Health.RecordFullHosts)
	t.Go(func() { c.Examiner.Run(ctx) })

	// Repair.
	t.Go(func() { repair.WatchStaged(t, c.Health.Picture, c.Dispatcher, cfg.Applied) })
	t.Every(5*tick, "counting bundles", func() error { _, err := c.Surveyor.Recount(ctx); return err })
	t.Every(time.Second, "repairing pushed bundles", tenure.Paced(c.TopUps.RepairPushed))
	t.Every(5*tick, "rescuing lost bundles", tenure.Paced(c.Rescuer.RescueIfDue))

	// Patching.
	t.Every(time.Second, "recoding earlier commits", c.History.RecodeIfDue)

	// Verifying.
	t.Every(tick, "starting inventories", func() error { c.Inventory.StartDue(); return nil })
	t.Go(func() { c.Inventory.WatchStagers(stagersEvery) })
	t.Every(time.Second, "starting listings", func() error { return c.Inventory.StartListings(4 * cfg.HostLostAfter) })
	t.Every(time.Second, "auditing", c.Auditor.AuditNext)
	t.Every(time.Second, "auditing sick hosts", c.Auditor.FollowUp)
	t.Every(cfg.withDefaults().HostLostAfter/12, "reading unread shards again", c.Auditor.RetryUnread)
	t.Every(time.Second, "storing the checks that are due", c.Marker.StoreAgendas)
	t.Every(time.Second, "telling hosts of their bad shards", func() error { c.Doubts.Tell(ctx); return nil })
	t.Every(time.Second, "reading shards that lost commands found bad", func() error { return c.Doubts.ReadAgain(c.Auditor) })

	// Cleanup.
	t.Every(time.Second, "closing stale attempts", func() error { return cleanup.CloseStaleAttempts(t, c.Dispatcher) })
	t.Every(time.Second, "releasing references", cleanup.Releaser(t))
	t.Every(time.Second, "counting stored bytes for quotas", cleanup.StoredCounter(t))
	t.Every(time.Second, "cleaning up", c.Cleaner.PassIfDue)

	// Recovery.
	t.Every(time.Second, "searching stagers for orphans", tenure.Paced(func() error { return c.Orphans.Search(c.Inventory, storage.Stager) }))
	t.Every(time.Second, "searching hosts for orphans", tenure.Paced(func() error { return c.Orphans.Search(c.Inventory, storage.Host) }))
	t.Every(time.Second, "adopting orphans", tenure.Paced(func() error { return c.Orphans.Adopt(ctx) }))
	t.Every(time.Second, "looking for other catalogs", c.OtherCatalogs.Look)
	t.Go(func() { recovery.Inherit(t, cfg.Backups) })

	t.Every(2*tick, "starting webhooks", c.Webhooks.StartDue)
	t.Every(time.Second, "publishing metrics", c.Reporter.PublishMetrics)
	t.Wait()
}
