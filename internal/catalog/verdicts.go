package catalog

func init() { registerCommand(V2, "JudgeShards", JudgeShards{}) }

// JudgeShards records what came of comparing shards with the bundle that they should hold.
//
// A shard that was sealed from wrong bytes has the right name and size, and
// authenticates. No inventory or ordinary read can therefore vouch for a Wrong shard,
// and it stays Missing until it is replaced or a later comparison finds it Right.
//
// That way back is needed because all the shards are called Wrong when no ten that
// could be read rebuild the bundle, and a host that was away may yet supply a tenth.
type JudgeShards struct{ Wrong, Right []Location }

// Apply ignores pieces that are no longer listed. A Right shard still needs RestorePieces.
func (c JudgeShards) Apply(tx *Tx) (struct{}, error) {
	judge := func(shards []Location, wrong bool) {
		for _, at := range shards {
			g, _ := tx.Generation(at.Gen)
			if p := g.piece(at); p != nil && p.Wrong != wrong {
				p.Wrong = wrong
				tx.changeGeneration(g, g)
			}
		}
	}
	judge(c.Right, false)
	judge(c.Wrong, true)
	return struct{}{}, nil
}
