// Package complete links the whole catalog into a program. Import it, for its side effects, wherever a catalog.Machine runs.
//
// Each part of the catalog registers its tables and operations when its package is initialised. A replica
// whose program lacked one of those packages would stop at the first command that needs it.
package complete

import (
	// Every package that declares a table or an operation.
	_ "granary/internal/catalog/accounts"
	_ "granary/internal/catalog/files"
	_ "granary/internal/catalog/repos"
	_ "granary/internal/catalog/repos/auditlog"
	_ "granary/internal/catalog/repos/branching"
	_ "granary/internal/catalog/repos/browsing"
	_ "granary/internal/catalog/repos/buckets"
	_ "granary/internal/catalog/repos/committing"
	_ "granary/internal/catalog/repos/discussions"
	_ "granary/internal/catalog/repos/freshness"
	_ "granary/internal/catalog/repos/largefiles"
	_ "granary/internal/catalog/repos/lifecycle"
	_ "granary/internal/catalog/repos/mirrors"
	_ "granary/internal/catalog/repos/objects"
	_ "granary/internal/catalog/repos/parts"
	_ "granary/internal/catalog/repos/policies"
	_ "granary/internal/catalog/repos/purging"
	_ "granary/internal/catalog/repos/quotas"
	_ "granary/internal/catalog/repos/releasing"
	_ "granary/internal/catalog/repos/revisions"
	_ "granary/internal/catalog/repos/threads"
	_ "granary/internal/catalog/repos/trash"
	_ "granary/internal/catalog/repos/trees"
	_ "granary/internal/catalog/repos/undoing"
	_ "granary/internal/catalog/repos/webhooks"
	_ "granary/internal/catalog/storage"
)
