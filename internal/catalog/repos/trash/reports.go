package trash

// This file adds up what each squash frees. Any step may remove a squash's objects, be it a background step or another
// user's Reclaim. So the objects carry the squash's request, and each step adds to the report of that request.

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/revisions"
)

// A report is kept from a squash until the last Reclaim that follows it. Each Reclaim empties it.
type report struct {
	Freed largefiles.Freed
	Asked time.Time // when the squash or its latest Reclaim came
}

// reportPatience is how long a report is kept for a gateway that has stopped asking.
const reportPatience = time.Hour

var (
	reports = catalog.NewTable[report](0xa8).AddedIn(catalog.V5).ByRepo() // repository, request
	// unreported does the same for squashes that have no request, as before version 5. They share it, and it counts all that the repository frees.
	unreported = catalog.NewTable[largefiles.Freed](0xa7).AddedIn(catalog.V4) // repository
)

// StartSharedReport makes the Reclaim steps that have no request report all that the repository frees from now on.
func StartSharedReport(tx *catalog.Tx, repo catalog.RepoID) {
	unreported.Put(tx, catalog.IDKey(repo), largefiles.Freed{})
}

// StartReport makes the request's Reclaim steps report what is freed through the refs that this command has moved or deleted.
// It also drops the repository's abandoned reports.
func StartReport(tx *catalog.Tx, repo catalog.RepoID, request uint64) {
	for w := range revisions.WrittenRefs(tx) {
		if w.Old != nil {
			objects.Attribute(tx, repo, objects.OfCommit(w.Old.Commit), request)
		}
	}
	for k, r := range reports.Scan(tx.View, catalog.IDKey(repo), nil) {
		if tx.Spent() {
			break
		}
		if tx.Now.Sub(r.Asked) > reportPatience {
			reports.Delete(tx, k)
		}
	}
	reports.Put(tx, catalog.IDKey(repo).U64(request), report{Asked: tx.Now})
}

func addToReport(tx *catalog.Tx, repo catalog.RepoID, request uint64, freed largefiles.Freed) {
	if request == 0 {
		return
	}
	k := catalog.IDKey(repo).U64(request)
	if r, open := reports.Get(tx.View, k); open {
		r.Freed.Add(freed)
		reports.Put(tx, k, r)
	}
}

// takeReport empties a report and returns what it had. It ends the report unless there is more to come.
func takeReport(tx *catalog.Tx, repo catalog.RepoID, request uint64, more bool) largefiles.Freed {
	k := catalog.IDKey(repo).U64(request)
	r, open := reports.Get(tx.View, k)
	if open && more {
		reports.Put(tx, k, report{Asked: tx.Now})
	} else if open {
		reports.Delete(tx, k)
	}
	return r.Freed
}
