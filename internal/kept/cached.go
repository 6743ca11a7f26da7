package kept

import (
	"granary/internal/format/bundle"
	"granary/internal/rpc"
)

// CachedPage asks a gateway for the stored bytes of a bundle from a Place to the end of their page. The gateway fetches
// nothing for it, and answers with no bytes if its cache lacks them. The leader asks when a bundle has no other copy left.
const CachedPage rpc.Method[Place, []byte] = "/v2/cache/page"

// Place is an offset in a stored bundle. That of the chunk table is the body's length.
type Place struct {
	Ref bundle.Ref
	Off int
}
