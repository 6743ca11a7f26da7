package leaderapi

// Doubt says that `--last N` keeps more uploads of a branch than N, because too few later ones are known to be whole checkpoints.
type Doubt struct {
	Repo    string `json:"repo"`
	Branch  string `json:"branch"`
	Uploads int    `json:"uploads"` // beyond the last N
	// InPieces says that the job seems to send a checkpoint in several uploads. Otherwise its uploads differ in their files.
	InPieces bool `json:"in_pieces"`
}
