package leaderapi

// Doubt says that `--last N` keeps more uploads of a branch than N, because too few later ones are known to be whole checkpoints.
type Doubt struct {
	Repo    string `json:"repo"`
	Branch  string `json:"branch"`
	Uploads int    `json:"uploads"` // beyond the last N
	// InPieces says that the job seems to send a checkpoint in several uploads.
	InPieces bool `json:"in_pieces"`
	// Why is the reason for the newest of those uploads, as a clause.
	Why string `json:"why" cbor:",omitzero" since:"7"`
}
