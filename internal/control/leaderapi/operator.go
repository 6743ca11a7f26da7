// Package leaderapi is the routes and messages by which other nodes talk to the leader's background work: jobs for
// stagers, reports from readers, and answers for operators. Package upkeep serves them.
//
// In the paths, "keeper" means that background work. It has nothing to do with the keeper of a kept copy.
package leaderapi

import (
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/rpc"
)

// The leader's routes for operators and readers. Call the GC and Fsck methods with remote.CallLong, and the others
// with remote.Call.
const (
	StatusMethod  rpc.Method[struct{}, Status]         = "/v1/keeper/status"
	InspectMethod rpc.Method[[]xet.Hash, []BundleInfo] = "/v1/keeper/inspect"
	// GraceMethod returns the leader's --gc-grace.
	GraceMethod rpc.Method[struct{}, time.Duration] = "/v6/keeper/grace"
	// GCMethod returns when one cleanup pass and its deletes are done.
	GCMethod rpc.Method[struct{}, GCReport] = "/v1/keeper/gc"
	// GCWithoutBackupMethod runs a cleanup pass that takes no backup to replace an expired one, as if taking one had
	// failed. It lets the fault tests restore a backup that is many graces old. It needs the cluster's key.
	GCWithoutBackupMethod rpc.Method[struct{}, GCReport]      = "/v1/keeper/gc-without-backup"
	FsckMethod            rpc.Method[FsckRequest, FsckReport] = "/v1/keeper/fsck"
	// SuspectMethod names pieces that a reader found absent or corrupt. A stager
	// checks them before they stop counting, so a false alarm is harmless.
	SuspectMethod rpc.Method[[]storage.Location, struct{}] = "/v1/keeper/suspect"
)

// LoadReport names the heartbeat report in which a gateway counts, as a uint64,
// the reads it has served. Repair and audits yield while the count grows.
const LoadReport = "load"

// Status answers "is my data safe, and why is it slow?".
type Status struct {
	Leader       string        `json:"leader"`
	Bundles      BundleCounts  `json:"bundles"`
	Pending      Pending       `json:"pending"`
	Staging      StagingStatus `json:"staging"`
	LogicalBytes int64         `json:"logical_bytes"`
	UniqueBytes  int64         `json:"unique_bytes"`
	// DeadBytes estimates the part of UniqueBytes that no file uses. In a large catalog it is as old as LastCleanup.
	DeadBytes int64   `json:"dead_bytes"`
	Patches   Patches `json:"patches"`
	// ShardsLeft counts placed bundles by how many of their shards are within reach, on hosts or held.
	ShardsLeft [storage.Shards + 1]int64 `json:"shards_left"`
	// CensusAgeSeconds is the age of Degraded, Lost and ShardsLeft, which take a while to count in a large catalog.
	CensusAgeSeconds float64      `json:"census_age_seconds"`
	Repair           RepairStatus `json:"repair"`
	LastCleanup      time.Time    `json:"last_cleanup,omitzero"`
	LastBackup       time.Time    `json:"last_backup,omitzero"`
	// UnauditedAgeSeconds is the longest that a bundle may have gone without an audit.
	UnauditedAgeSeconds float64 `json:"unaudited_age_seconds,omitzero"`
	// Backups lists the kept backups that this leader has looked for, oldest first.
	Backups []BackupHealth `json:"backups,omitempty"`
	// VitalDomains are the failure domains whose loss alone would lose placed bundles.
	VitalDomains []string `json:"vital_domains,omitempty"`
	// DomainMargin is how many whole failure domains can be lost at once, whichever they are, besides the hosts that are
	// out of reach now. It is nil if no host has a domain, or no bundle is placed.
	DomainMargin *int `json:"domain_margin,omitempty"`
	// SickHolders counts the sick hosts whose shards are among those that ShardsLeft counts.
	SickHolders int  `json:"sick_holders,omitzero"`
	Keys        Keys `json:"keys"`
	// Warnings say, in sentences, what puts data at risk, or keeps placement or repair from going on.
	Warnings []string     `json:"warnings"`
	Nodes    []NodeStatus `json:"nodes"`
}

// Patches sums up the bundles that are stored as patches. They have no shards of their own, so BundleCounts has only their packs.
type Patches struct {
	Bundles      int64 `json:"bundles"`
	LogicalBytes int64 `json:"logical_bytes"`
	StoredBytes  int64 `json:"stored_bytes"` // a part of Status.UniqueBytes
}

// BackupHealth is one kept backup of the catalog.
type BackupHealth struct {
	ID     uint64    `json:"id"`
	Time   time.Time `json:"time"`
	Shards int       `json:"shards"` // within reach, of its weakest segment
}

// BackupWarnings tells the operator of the backups that are short of shards.
func BackupWarnings(backups []BackupHealth) (all []string) {
	short, fewest := 0, storage.Shards
	for _, b := range backups {
		if b.Shards < storage.ShardsNeeded {
			all = append(all, fmt.Sprintf("Backup %d of %s cannot be restored: it has %d shards within reach and needs %d. Bring hosts back, or take a new one with `granary control backup`.",
				b.ID, b.Time.Format(time.RFC3339), b.Shards, storage.ShardsNeeded))
		} else if b.Shards < storage.Shards {
			short, fewest = short+1, min(fewest, b.Shards)
		}
	}
	if short > 0 {
		all = append(all, fmt.Sprintf("%d of %d catalog backups are short of shards: the weakest can lose %d more hosts.", short, len(backups), fewest-storage.ShardsNeeded))
	}
	return all
}

// BundleCounts counts bundles. One bundle can be in several of the counts.
type BundleCounts struct {
	Total    int64 `json:"total"`
	Staged   int64 `json:"staged"`   // still depend on staging
	Placed   int64 `json:"placed"`   // have had 30 shards on 30 hosts
	Degraded int64 `json:"degraded"` // placed, and now miss a shard, if only because its host is down
	Exposed  int64 `json:"exposed"`  // staged, with fewer than 3 copies within reach
	Lost     int64 `json:"lost"`     // committed, and cannot be rebuilt unless lost nodes or pieces return
}

// Pending is what the counts do not cover yet. Unless it is zero, Degraded, Exposed and Lost may be too low.
type Pending struct {
	Census bool `json:"census"` // this leader has not finished its first count
	// Hosts and Stagers count the nodes that are Unknown, or have gone out of reach since the last census.
	Hosts   int `json:"hosts"`
	Stagers int `json:"stagers"`
}

// StagingStatus sums the stagers that are not lost.
type StagingStatus struct {
	Used              int64   `json:"used_bytes"` // counts each staged copy
	Capacity          int64   `json:"capacity_bytes"`
	BacklogBytes      int64   `json:"backlog_bytes"` // counts each staged bundle once
	BacklogAgeSeconds float64 `json:"backlog_age_seconds"`
	Placing           int     `json:"placing"`
}

// RepairStatus is the progress of repair. Its totals start when the leader does.
type RepairStatus struct {
	Waiting        int64 `json:"waiting"` // bundles that need repair
	WaitingBytes   int64 `json:"waiting_bytes"`
	Running        int   `json:"running"`
	Checking       int   `json:"checking"` // audits and rechecks under way
	ShardsRebuilt  int64 `json:"shards_rebuilt"`
	BundlesAudited int64 `json:"bundles_audited"`
	BadPieces      int64 `json:"bad_pieces"`       // found absent or corrupt
	BytesPerSecond int64 `json:"bytes_per_second"` // the most that repair may use at present
}

// NodeState is one word for how a node is.
type NodeState string

// The states of a node.
const (
	Up        NodeState = "up"
	Unknown   NodeState = "unknown"   // it has yet to answer this leader, or its answer is late
	Verifying NodeState = "verifying" // it restarted, and its inventory is not done
	Sick      NodeState = "sick"      // it answers, but has lost or damaged a shard and is not trusted again yet
	Down      NodeState = "down"      // it is silent, but its pieces still count
	Lost      NodeState = "lost"      // it was silent for too long, and its pieces are being replaced
	// WrongFolder means that its folder has no stamp and does not match the catalog. Nothing in it counts or is changed.
	WrongFolder NodeState = "wrong-folder"
	// Unwritable means that its disk fails or hangs on writes. Its pieces can be read and count, and it gets no new ones.
	Unwritable NodeState = "unwritable"
)

// NodeStates lists every state.
var NodeStates = []NodeState{Up, Unknown, Verifying, Sick, Down, Lost, WrongFolder, Unwritable}

// NodeStatus is one stager, gateway or host.
type NodeStatus struct {
	Name     string       `json:"name"`
	Role     storage.Role `json:"role"`
	URL      string       `json:"url"`
	Domain   string       `json:"domain,omitempty"`
	State    NodeState    `json:"state"`
	Draining bool         `json:"draining"`
	// PiecesLeft is how many pieces a draining node still has, or -1 until they
	// have been counted. At zero it can be removed.
	PiecesLeft int64 `json:"pieces_left"`
	// AwaitsGiveUp says that lost commands may have written some of those, which stay until the operator gives them up.
	AwaitsGiveUp bool `json:"awaits_give_up,omitempty"`
	// PiecesStuck is how many of those cannot move: their bundle cannot be read, or no host may take them.
	PiecesStuck   int64   `json:"pieces_stuck,omitempty"`
	Used          int64   `json:"used_bytes"`
	Capacity      int64   `json:"capacity_bytes"`
	Full          bool    `json:"full,omitempty"` // it is a host, and lacks the room for the shards of new bundles
	ProbeSeconds  float64 `json:"probe_seconds"`
	SilentSeconds float64 `json:"silent_seconds,omitempty"`
	BadPieces     int64   `json:"bad_pieces,omitempty"`
	Error         string  `json:"error,omitempty"` // why the last probe or write failed; a host can choose this text
	// Reports is the node's last heartbeat, by the name given to remote.Client.Report.
	Reports map[string]cbor.RawMessage `json:"-" cbor:"reports"`
}

// BundleInfo says where one bundle lies. It lists only pieces that are not known to be lost.
type BundleInfo struct {
	Hash       string     `json:"hash"`
	State      string     `json:"state"` // staged, placed, degraded or lost
	Generation uint64     `json:"generation"`
	Size       int64      `json:"size"`
	Stagers    []string   `json:"stagers"`
	Hosts      []string   `json:"hosts"`
	Held       []string   `json:"held_on,omitempty"`      // a stager's name for each missing shard that it holds
	Reach      *Reach     `json:"within_reach,omitempty"` // nil if the leader's release does not report it
	Patch      *PatchInfo `json:"patch,omitempty"`        // nil if the bundle is plain, or the caller may not read its bases
}

// PatchInfo says what a patched bundle is rebuilt from.
type PatchInfo struct {
	Size     int64        `json:"size"`
	Carriers []BundleInfo `json:"carriers"` // its pack, and then the others
	// Packs has the hashes of those others that are packs of earlier versions, and not bases.
	Packs []string `json:"packs,omitempty"`
	// Repos are those that a caller must be able to read. The gateway takes them out.
	Repos []catalog.RepoID `json:"repos,omitempty"`
}

// Reach counts the pieces of a bundle that could be read now.
type Reach struct {
	Copies int `json:"copies"`
	Shards int `json:"shards"`
	// Held and SafelyHeld are as in storage.Health.
	Held       int `json:"held,omitzero"`
	SafelyHeld int `json:"safely_held,omitzero"`
}

// GCReport is what one cleanup pass did.
type GCReport struct {
	RetiredFiles   int   `json:"retired_files"`
	RetiredBundles int   `json:"retired_bundles"`
	DeletedFiles   int   `json:"deleted_files"`
	DeletedBundles int   `json:"deleted_bundles"`
	DeletedBytes   int64 `json:"deleted_bytes"` // as uploaded
	StrayPieces    int   `json:"stray_pieces"`
	// ExpiredFiles were purged by retention rules. ExpiredBytes is their logical size.
	ExpiredFiles int   `json:"expired_files"`
	ExpiredBytes int64 `json:"expired_bytes"`
	// RetentionLeft names the repositories in which retention gave up, because they kept changing.
	RetentionLeft []string `json:"retention_left,omitempty"`
	// RetentionDoubts names the branches on which a rule keeps more than it asks for.
	RetentionDoubts []Doubt `json:"retention_doubts,omitempty" cbor:",omitzero"`
	// CompactedBytes is what compaction took out of CompactedBundles. CompactionsLeft are due, and have failed or go on in the background.
	CompactedBundles int   `json:"compacted_bundles"`
	CompactedBytes   int64 `json:"compacted_bytes"`
	CompactionsLeft  int   `json:"compactions_left"`
	// BytesForBackups is the size, as uploaded, of deleted and replaced bundles that stay while a backup needs them.
	BytesForBackups int64 `json:"bytes_for_backups"`
	// Unreached nodes keep their condemned pieces until they answer again.
	Unreached []string `json:"unreached"`
}

// FsckRequest asks for a check of every committed file.
type FsckRequest struct {
	// Deep reads every piece and rebuilds every bundle. Otherwise nodes only list what they have.
	Deep bool
}

// FsckReport is the outcome of a check. Pieces on unreached nodes do not count in it.
type FsckReport struct {
	Files     int64 `json:"files"`
	Bundles   int64 `json:"bundles"`
	BadPieces int64 `json:"bad_pieces"` // newly found absent or corrupt
	AtRisk    int64 `json:"at_risk"`    // files that can be rebuilt, but are short of pieces
	Lost      int64 `json:"lost"`       // files that cannot be rebuilt; the check succeeds if there are none
	// Unanswered is how many of the Lost may be sound, since they lack only pieces that got no answer. They count as Lost
	// between nodes so that a gateway or a command of an earlier release, which drops this field, still fails.
	Unanswered int64 `json:"unanswered"`
	// Problems names up to 1,000 of those files, the worst first.
	Problems  []FileProblem `json:"problems"`
	Unreached []string      `json:"unreached"`
	// Backups lists the kept backups, oldest first.
	Backups []BackupHealth `json:"backups,omitempty"`
	// BackupError says why some of their pieces were not checked or not mended.
	BackupError string `json:"backup_error,omitempty"`
}

// ForOperator returns the report with the files that got no answer taken out of the lost ones.
func (r FsckReport) ForOperator() FsckReport {
	r.Lost, r.Problems = r.Lost-r.Unanswered, slices.Clone(r.Problems)
	for i, p := range r.Problems {
		r.Problems[i].Lost = p.Lost && !p.Unanswered
	}
	return r
}

// FileProblem is a file and its weakest bundle.
type FileProblem struct {
	Repo       string `json:"repo"`
	Path       string `json:"path"` // the path under which the file was first committed
	SHA256     string `json:"sha256"`
	Lost       bool   `json:"lost"`
	Unanswered bool   `json:"unanswered"` // see FsckReport.Unanswered
	Bundle     string `json:"bundle"`
	Shards     int    `json:"shards"`
	Copies     int    `json:"copies"`
}
