package recipe

// The hub gives a pass with each recipe, which lets the same token go on reading that file for a while after a squash or a
// retention rule has given it up. Passes are joined by commas, in a header of the answer and in a parameter of later requests.
const (
	PassesHeader    = "X-Granary-Passes"
	PassesParameter = "passes"
)

// PassPrefix returns how the pass of the file with this SHA-256 begins. The rest means nothing to a client.
func PassPrefix(sha256 string) string { return sha256[:min(len(sha256), 12)] + "." }
