package faults

// noChunkCheck leaves reads from shards without their last check. Cache files keep theirs.
var noChunkCheck = edit{"t.table.Scan(off, part, edge); err != nil {", "t.table.Scan(off, part, edge); false {"}

// wrongRecord flips a bit in each block of a record, under checksums that are right.
var wrongRecord = edit{"func encode(k Key, b pushed.Bundle) (outline, pages []byte) {\n", `func encode(k Key, b pushed.Bundle) (outline, pages []byte) {
	b = append(b[:0:0], b...)
	for i := range b {
		b[i].Coded = append([]byte{}, b[i].Coded...)
		if n := len(b[i].Coded); n > 0 {
			b[i].Coded[n/2] ^= 1
		}
	}
	`}

// plantedBugs are built into copies of the product, to show that each check can fail.
var plantedBugs = []struct {
	name    string
	breaks  Promise
	needs   string // the parts of a run that show it, as for -only
	restore bool   // only a run with a restore can show it
	ailment string // only this one of allAilments can show it
	edits   []edit
}{
	{name: "staging is freed at 29 shards", breaks: Survives, needs: "leave no spare", edits: []edit{
		{"case h.Shards == Shards:\n\t\tg.Placed", "case h.Shards >= Shards-1:\n\t\tg.Placed"}}},
	{name: "a commit rests on two copies", breaks: Survives, needs: "drawn faults", edits: []edit{
		{"Copies       = 3", "Copies       = 2"}}},
	{name: "a shard that fails its check is used", breaks: RightBytes, needs: "drawn faults", edits: []edit{
		{"if err != nil || sealed[0] != s.version", "if _ = err; sealed[0] != s.version"}, noChunkCheck}},
	{name: "bytes rebuilt from shards do not meet the chunk table", breaks: RightBytes, needs: "seal with bad memory", edits: []edit{noChunkCheck}},
	{name: "cache files are not checked", breaks: RightBytes, needs: "spoil a cache", edits: []edit{
		{"err = check.run(p, f.edges)", "_ = check"}}},
	{name: "a gateway reuses a confirmation for 20 ms", breaks: NeverOlder, needs: "releases,drawn faults", edits: []edit{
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
	{name: "a leader answers without confirming that it still leads", breaks: NeverOlder, needs: "depose the leader", edits: []edit{
		{"n.Raft.Confirm(ctx); err != nil {", "consensus.ErrNotLeader; n.Raft.Status().Leader != n.Raft.Status().Self {"}}},
	{name: "a commit is applied in two steps", breaks: AllOrNone, needs: "drawn faults", edits: []edit{
		{"made, err := c.commitUnlessMixed(cmd)", `if half := cmd; half.Parent == "" {
			half.Changes = half.Changes[:len(half.Changes)/2]
			_, _ = c.writer().Commit(half)
		}
		made, err := c.commitUnlessMixed(cmd)`}}},
	{name: "a reference does not save a bundle that was retired", breaks: KeepsUsed, needs: "drawn faults", edits: []edit{
		{"ok && row.IsRetired() {", "ok && row.IsRetired() && false {"},
		{"\t\tIdleBundles.Delete(tx, hash[:])", "if row, _ := IdleBundles.Get(tx.View, hash[:]); !row.IsRetired() { IdleBundles.Delete(tx, hash[:]) }"},
		{`panic("catalog: reference count of bundle " + hash.String() + " is broken")`, "return b"},
		{`panic("catalog: referenced bundle " + hash.String() + " is marked idle")`, ""}}},
	{name: "a manifest does not save chunks that were retired", breaks: Survives, needs: "pruning,drawn faults", edits: []edit{
		{"retired.Chunks.Meets(chunks) {", "retired.Chunks.Meets(nil) {"}}},
	{name: "a purge takes a file that a tag holds", breaks: KeepsUsed, needs: "releases,drawn faults", edits: []edit{
		{"if use.Protector != \"\" {\n\t\t\treturn nil, 0,", "if false {\nreturn nil, 0,"}}},
	{name: "a bucket's batch is applied without its deletions", breaks: AllOrNone, needs: "buckets,drawn faults", edits: []edit{
		{"e.delete(change.Path)", "continue"}}},
	{name: "the end of a hold takes a file that its bucket has again", breaks: KeepsUsed, needs: "buckets,drawn faults", edits: []edit{
		{"if hasRecord(sum) && !objects.IsReferenced(", "if hasRecord(sum) || false && !objects.IsReferenced("}}},
	{name: "a step is committed without its last part", breaks: AllOrNone, needs: "ranks,drawn faults", edits: []edit{
		{"for part := range s.Stages {\n\t\tc, _ := contents.Get(", "for part := range s.Stages[1:] {\nc, _ := contents.Get("}}},
	{name: "two releases at once both succeed", breaks: AllOrNone, needs: "servers,drawn faults", edits: []edit{
		{"case tag.Commit != c.SeenCommit || tag.Serial != c.SeenSerial || ", "case "}}},
	{name: "a preparation moves the tag", breaks: AllOrNone, needs: "servers,drawn faults", edits: []edit{
		{"if !c.Prepare {\n\t\tc.noteIfAdvancing(", "if true {\nc.noteIfAdvancing("}}},
	{name: "an undo leaves files purged", breaks: KeepsUsed, needs: "undos,drawn faults", edits: []edit{
		{"if row.Committed || row.Purged < since {", "if row.Committed || row.Purged <= since {"}}},
	{name: "retention keeps one push too few", breaks: KeepsUsed, needs: "retention,drawn faults", edits: []edit{
		{"p.keepLast(p.x.Rule.Last, ", "p.keepLast(p.x.Rule.Last-1, "}}},
	{name: "retention counts an upload that died half way", breaks: KeepsUsed, needs: "retention,drawn faults", edits: []edit{
		{"	needs := slices.Concat(named, others)\n", "others, named = nil, []version{{known: &known{role: w.roleNamed(\"\")}, kind: trees.Large, sum: catalog.SHA256{byte(u.node.seq)}}}\n" +
			"w.committed[named[0].sum] = true\nneeds := named\n"}}},
	{name: "retention takes a file that a tag holds", breaks: KeepsUsed, needs: "retention,drawn faults", edits: []edit{
		{"if strings.HasPrefix(ref.Name, refname.PullPrefix) {\n\t\t\tif d, _ := threads.ByRef(v, repo.ID,", "if !strings.HasPrefix(ref.Name, refname.BranchPrefix) {\nif d, _ := threads.ByRef(v, repo.ID,"}}},
	{name: "retention takes the files of a tag's earlier commits", breaks: KeepsUsed, needs: "retention,drawn faults", edits: []edit{
		{"held = append(held, revisions.EarlierCommits(v, repo.ID, ref.Name)...)", ""}}},
	{name: "a SHA-256 that nobody claimed is believed after one computation", breaks: RightBytes, needs: "hash with bad memory", edits: []edit{
		{`state, err := s.Relay.Agree(ctx, f.Legs, count("twice"))`, `state, err := s.Relay.Hash(ctx, hashrelay.Start, f.Legs, count("twice"))
		if f.Claim != (catalog.SHA256{}) {
			state, err = s.Relay.Agree(ctx, f.Legs, count("twice"))
		}`}}},
	{name: "a saved state is used for other bytes", breaks: RightBytes, needs: "claims,drawn faults", edits: []edit{
		{"p.chunks.Write(chunk[:])", "p.chunks.Write(chunk[:0])"}}},
	{name: "a host that keeps nothing is not blamed", breaks: Recovers, needs: "keep dropping writes", edits: []edit{
		{"if s.sent && Damaged(s.err) {", "if false {"}}},
	{name: "a plain download follows the branch as it moves", breaks: RightBytes, needs: "stock clients,drawn faults", edits: []edit{
		{"stock && (e.Kind != trees.Large || !p.offerXet(", "stock && false && (e.Kind != trees.Large || !p.offerXet("},
		{"CheckGet(at revisions.Commit, e trees.TreeEntry) error {\n\tif !p.revCanMove()", "CheckGet(at revisions.Commit, e trees.TreeEntry) error {\nif true"}}},
	{name: "an outage lets the stock client use its old copy", breaks: NeverOlder, needs: "stock clients,lose the quorum", edits: []edit{
		{"case e.temporary(), e.Status", "case e.temporary():\n\t\treturn e\n\tcase e.Status"}}},
	{name: "a commit goes on after its client has hung up", breaks: NeverOlder, needs: "hang up", edits: []edit{
		{"conn := r.Context()\n", "conn := context.WithoutCancel(r.Context())\n"},
		{"closed = n != 0", "closed = n < 0"}}},
	{name: "a host sweeps another host's folder", breaks: Survives, needs: "swap folders host", edits: []edit{
		{"if owner != o {", `if owner != o && !strings.HasPrefix(owner.Node, "host") {`},
		{"case !seen.Fits:\n\t\t\t\tuseless", "case true:\n\t\t\t\tuseless"}}},
	{name: "bytes that flip before they are sealed are stored", breaks: Recovers, needs: "seal with bad memory", edits: []edit{
		{"if fingerprint(plain) != e.stripes[s].want[index] {", "if false {"}}},
	{name: "an upload condemns the generation that a backup names", breaks: KeepsUsed, needs: "drawn faults", restore: true, edits: []edit{
		{"case tx.Has(catalog.GenerationsStayForBackups):\n\t\tsupersede(", "case fresh.Placed:\n\t\tsupersede("}}},
	{name: "compaction does not keep the old generation for a backup", breaks: KeepsUsed, needs: "drawn faults", restore: true, edits: []edit{
		{"Dropped: c.Dropped}\n\tbundles.Put(tx, hash[:], b)\n", "Dropped: c.Dropped}\n\tbundles.Put(tx, hash[:], b)\n" +
			"defer superseded.Put(tx, catalog.IDKey(old.Ref.Gen), supersession{LastUse: old.Ref.Gen, Replaced: tx.Now})\n"}}},
	{name: "a patch keeps no reference on its bases", breaks: KeepsUsed, needs: "tuning,drawn faults", edits: []edit{
		{"before := referenced(tx, c.Hash, sign)",
			"before, _ := bundles.Get(tx.View, c.Hash[:]); if c.Hash == g.Patch.Pack().Hash { before = referenced(tx, c.Hash, sign) }"}}},
	{name: "a swap rests on one copy of its pack", breaks: Survives, needs: "tuning,ranks,flip memory", edits: []edit{
		{"Generation{Ref: c.Ref, Key: c.Key}, o))\n", "Generation{Ref: c.Ref, Key: c.Key}, Outcome{o.Attempt, o.Gen, o.Receipts[:1]}))\n"},
		{"for _, carrier := range carriers {\n\t\tif proven", "for _, carrier := range carriers[1:] {\nif proven"}}},
	{name: "any user may read a private repository", breaks: Private, needs: "guests,drawn faults", edits: []edit{
		{"case !repo.Private && inScope:", "case !repo.Private && inScope || i.ID != 0:"}}},
	{name: "granary pull believes its peers", breaks: RightBytes, needs: "servers,drawn faults", edits: []edit{
		{"if sum.Sum() != p.Hash {", "if false {"},
		{"|| sum != f.SHA256 {", "{"}}},
	{name: "the feed has a wrong record", breaks: Recovers, needs: "ranks,drawn faults", edits: []edit{wrongRecord}},
	{name: "a chain is in the wrong order", breaks: Recovers, needs: "ranks,drawn faults", edits: []edit{
		{"steps := plan.Steps(b.files[i].SHA256)", "steps := plan.Steps(b.files[i].SHA256)\nslices.Reverse(steps)"}}},
	{name: "granary pull moves the ref before it has the files", breaks: AllOrNone, needs: "servers,drawn faults", edits: []edit{
		{"targets := c.targets(rev.Chosen, blob)", `_ = c.replace(context.Background(), "refs/"+rev.Name, []byte(rev.Commit))
		targets := c.targets(rev.Chosen, blob)`}}},
	{name: "granary pull trusts a ref that is under a second old", breaks: NeverOlder, needs: "servers,drawn faults", edits: []edit{
		{"(folder).\npackage pull\n", "(folder).\npackage pull\nimport \"os\"\n"},
		{"commit, err := p.Hub.Resolve(ctx, p.Revision)", `refs, _ := filepath.Glob(p.CacheDir + "/*--" + filepath.Base(p.Hub.Repo) + "/refs/main")
		for _, ref := range refs {
			if info, err := os.Stat(ref); err == nil && time.Since(info.ModTime()) < time.Second {
				commit, err := os.ReadFile(ref)
				return progress.Head{Commit: string(commit)}, err
			}
		}
		commit, err := p.Hub.Resolve(ctx, p.Revision)`}}},
	{name: "a leader that is cut off never hands over", breaks: Serves, ailment: "cut the leader from the gateways", edits: []edit{
		{"if !n.mayBeCutOff() {", "if true {"}}},
	{name: "a leader whose disk hangs never hands over", breaks: Serves, ailment: "hang the leader's disk", edits: []edit{
		{"present < slowDisk || st.RaftState", "true || st.RaftState"}}},
	{name: "a gateway never steps aside", breaks: Serves, ailment: "cut a gateway from the stagers", edits: []edit{
		{"if gateway.reach == nil || gateway.reach.Lacks == 0 {", "if true {"}}},
	{name: "a gateway waits for a cache disk that hangs", breaks: Serves, ailment: "hang a gateway's cache disk", edits: []edit{
		{"late := time.AfterFunc(c.reading.patience, ", "late := time.AfterFunc(time.Hour, "}}},
}
