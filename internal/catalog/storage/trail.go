package storage

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"

	"granary/internal/catalog"

	"github.com/cespare/xxhash/v2"
)

// Each of these implements catalog.Audited.
func (AddNodes) Audit(tx *catalog.Tx, _ []Node)        { auditNodes(tx) }
func (NodesBooted) Audit(tx *catalog.Tx, _ struct{})   { auditNodes(tx) }
func (NodesLost) Audit(tx *catalog.Tx, _ struct{})     { auditNodes(tx) }
func (DrainNode) Audit(tx *catalog.Tx, _ Node)         { auditNodes(tx) }
func (RemoveNode) Audit(tx *catalog.Tx, _ struct{})    { auditNodes(tx) }
func (RenameDomains) Audit(tx *catalog.Tx, _ struct{}) { auditNodes(tx) }

// hostInURL matches any text. It leaves out the scheme, any password, and the path.
var hostInURL = regexp.MustCompile(`(?s)^(?:https?://)?(?:.*@)?([^/?#]*)`)

// auditNodes records what the command has done to nodes. A restart on the same disk leaves no entry.
func auditNodes(tx *catalog.Tx) {
	for _, w := range nodes.Written(tx) {
		n := cmp.Or(w.Now, w.Old)
		act := catalog.Act{Detail: fmt.Sprintf("%s %s", n.Role, n.Name)}
		if tx.Has(catalog.NoResultDependsOnTheBuild) {
			act.Detail += " at " + hostInURL.FindStringSubmatch(n.URL)[1]
		} else if u, err := url.Parse(n.URL); err == nil {
			act.Detail += " at " + u.Host
		}
		if n.Domain != "" {
			act.Detail += " in " + n.Domain
		}
		// A host can be lost, return or change its disk as often as it likes, so those are routine.
		switch old := w.Old; {
		case old == nil:
			act.Action = "node.add"
		case w.Now == nil:
			act.Action = "node.remove"
		case old.URL != n.URL || old.Domain != n.Domain:
			act.Action = "node.change"
		case n.Draining && !old.Draining:
			act.Action = "node.drain"
		case old.Draining && !n.Draining:
			act.Action = "node.undrain"
		case n.Lost && !old.Lost:
			act.Action, act.Routine = "node.lost", true
		// Stagers are left out, because an empty folder counts as a new disk, and theirs are often empty.
		case old.Disk != 0 && old.Disk != n.Disk && n.Role == Host:
			act.Action, act.Routine = "node.new-disk", true
		case old.Lost && !n.Lost:
			act.Action, act.Routine = "node.return", true
		default:
			continue
		}
		tx.Record(act)
	}
}

// Audit implements catalog.Audited.
func (c RaiseHostKeys) Audit(tx *catalog.Tx, _ struct{}) {
	for _, w := range hostKeys.Written(tx) {
		if old := *cmp.Or(w.Old, &HostKeys{}); w.Now.Least > old.Least {
			tx.Record(catalog.Act{Action: "node.key", Detail: "earlier keys of " + c.Name + " are void"})
		} else if w.Now.Issued > old.Issued {
			tx.Record(catalog.Act{Action: "node.key", Detail: "a key was issued for " + c.Name})
		}
	}
}

// Audit implements catalog.Audited.
func (MarkRestored) Audit(tx *catalog.Tx, _ struct{}) {
	tx.Record(catalog.Act{Action: "hub.restore", Detail: "from a backup: later changes and their entries are lost"})
}

// Audit implements catalog.Audited.
func (c LeaveGap) Audit(tx *catalog.Tx, _ struct{}) {
	if c.Lossy {
		tx.Record(catalog.Act{Action: "hub.accept-loss", Detail: "the latest changes and their entries may be lost"})
	}
}

func init() { catalog.RegisterCommand(catalog.V2, "NoteControls", NoteControls{}) }

// NoteControls tells the audit trail which control nodes there are.
type NoteControls struct{ Names string }

// IsNews reports whether the command would leave an entry.
func (c NoteControls) IsNews(v *catalog.View) bool {
	return v.Meta().Controls != xxhash.Sum64String(c.Names)
}

// Apply implements Command.
func (c NoteControls) Apply(tx *catalog.Tx) (struct{}, error) {
	if c.IsNews(tx.View) {
		tx.Meta().Controls = xxhash.Sum64String(c.Names)
		tx.Record(catalog.Act{Action: "node.controls", Detail: "the control nodes are " + c.Names})
	}
	return struct{}{}, nil
}
