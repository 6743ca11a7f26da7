package kept

import (
	"granary/internal/format/bundle"
	"granary/internal/rpc"
)

// CachedPage asks a gateway for the stored bytes of a bundle from a Place to the end of their page. The gateway fetches
// nothing for it, and answers with no bytes if its cache lacks them. The leader asks when a bundle has no other copy left.
const CachedPage rpc.Method[Place, []byte] = "/v2/cache/page"

// CachedRanges asks a gateway which bytes of a bundle's body CachedPage would give. The ranges may overlap.
const CachedRanges rpc.Method[bundle.Ref, []ByteRange] = "/v7/cache/ranges"

// ByteRange is the bytes [Off, End) of a bundle's body.
type ByteRange struct{ Off, End int }

// Place is an offset in a stored bundle. That of the chunk table is the body's length.
type Place struct {
	Ref bundle.Ref
	Off int
}
