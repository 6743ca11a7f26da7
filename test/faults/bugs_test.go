package faults

// plantedBugs are built into copies of the product, to show that each check can fail.
var plantedBugs = []struct {
	name    string
	breaks  Promise
	restore bool // only a run with a restore can show it
	edits   []edit
}{
	{name: "staging is freed at 29 shards", breaks: Survives, edits: []edit{
		{"case h.Shards == Shards:\n\t\tg.Placed", "case h.Shards >= Shards-1:\n\t\tg.Placed"}}},
	{name: "a commit rests on two copies", breaks: Survives, edits: []edit{
		{"Copies       = 3", "Copies       = 2"}}},
	{name: "a shard that fails its check is used", breaks: RightBytes, edits: []edit{
		{"if err != nil || sealed[0] != version", "if _ = err; sealed[0] != version"}}},
	{name: "cache files are not checked", breaks: RightBytes, edits: []edit{
		{"if checksum(dst) != f.sum {", "if false {"}}},
	{name: "a gateway reuses a confirmation for 20 ms", breaks: NeverOlder, edits: []edit{
		{"func (c *Client) confirm(ctx", `var lastVersions, lastConfirmed = sync.Map{}, sync.Map{}

		func (c *Client) confirm(ctx context.Context) (catalog.Versions, error) {
			if at, ok := lastConfirmed.Load(c); ok && time.Since(at.(time.Time)) < 20*time.Millisecond {
				v, _ := lastVersions.Load(c)
				return v.(catalog.Versions), nil
			}
			v, err := c.confirmAnew(ctx)
			if err == nil {
				lastVersions.Store(c, v)
				lastConfirmed.Store(c, time.Now())
			}
			return v, err
		}

		func (c *Client) confirmAnew(ctx`}}},
	{name: "a leader answers without confirming that it still leads", breaks: NeverOlder, edits: []edit{
		{"n.Raft.Confirm(ctx); err != nil {", "consensus.ErrNotLeader; n.Raft.Status().Leader != n.Raft.Status().Self {"}}},
	{name: "a commit is applied in two steps", breaks: AllOrNone, edits: []edit{
		{"made, err := withFiles(c, body.cmd, sums)", `if half := body.cmd; half.Parent == "" {
			half.Changes = half.Changes[:len(half.Changes)/2]
			_, _ = withFiles(c, half, sums)
		}
		made, err := withFiles(c, body.cmd, sums)`}}},
	{name: "a reference does not save a bundle that was retired", breaks: KeepsUsed, edits: []edit{
		{"ok && row.retired() {", "ok && row.retired() && false {"},
		{"\t\t\tidleBundles.delete(tx, hash[:])", "if row, _ := idleBundles.get(tx.View, hash[:]); !row.retired() { idleBundles.delete(tx, hash[:]) }"},
		{`panic("catalog: reference count of bundle " + hash.String() + " is broken")`, "continue"},
		{"hash[:]); b.Refs != 0 {", "hash[:]); b.Refs < 0 {"}}},
	{name: "any user may read a private repository", breaks: Private, edits: []edit{
		{"case !repo.Private:", "case !repo.Private || i.ID != 0:"}}},
}
