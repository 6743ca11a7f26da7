package retention_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// history makes commits a day apart. In each, "path=content" adds a large file, "path:content" a regular one,
// "-path" deletes, "readme" changes a small file, "#2" makes the commit a later part of an upload that has announced it,
// "=text" is the summary of a commit between two parts, "!tag" tags main in place of a commit, and "@branch" chooses the branch, which starts at main if it is new.
func history(r *catalogtest.Rig, repo catalog.RepoID, commits []string) (contents map[catalog.SHA256]string) {
	contents = map[catalog.SHA256]string{}
	for i, text := range commits {
		if tag, is := strings.CutPrefix(text, " !"); is {
			catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: tag})
			continue
		}
		c := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "Upload", Stage: committing.AsAnnounced}
		if !strings.Contains(text, "#") && !strings.HasPrefix(text, " =") {
			r.Now = r.Now.Add(24 * time.Hour)
		}
		rest := slices.DeleteFunc(slices.Clone(commits[i+1:min(i+3, len(commits))]), func(later string) bool { return strings.HasPrefix(later, " =") })
		if len(rest) > 0 && strings.Contains(rest[0], "#2") && !strings.HasPrefix(text, " =") {
			var paths []string
			for _, word := range strings.Fields(text + rest[0]) {
				if path, _, adds := strings.Cut(strings.Replace(word, ":", "=", 1), "="); adds {
					paths = append(paths, path)
				}
			}
			announce(r, repo, "main", paths)
		}
		for word := range strings.FieldsSeq(text) {
			if word[0] == '=' {
				c.Summary = word[1:]
			} else if path, content, adds := strings.Cut(word, "="); adds {
				change := r.Put(repo, path, trees.Large, content)
				c.Changes, contents[change.SHA256] = append(c.Changes, change), content
			} else if path, content, adds := strings.Cut(word, ":"); adds {
				c.Changes = append(c.Changes, r.Put(repo, path, trees.Stored, content))
			} else if word == "readme" {
				c.Changes = append(c.Changes, r.Put(repo, repos.CardPath, trees.Inline, fmt.Sprint(i)))
			} else if word[0] == '#' {
				c.Summary = "Upload (part " + word[1:] + ")"
			} else if word[0] == '@' {
				c.Rev = word[1:]
				catalogtest.Do(r, branching.SetBranch{User: r.Admin, Repo: repo, Name: c.Rev, Overwrite: true})
			} else {
				c.Changes = append(c.Changes, trees.Change{Path: word[1:]})
			}
		}
		catalogtest.Do(r, c)
	}
	return contents
}

func announce(r *catalogtest.Rig, repo catalog.RepoID, branch string, paths []string) {
	catalogtest.Do(r, committing.Announce{Preupload: committing.Preupload{User: r.Admin, Repo: repo, Rev: branch, Paths: paths}})
}

// takenAfter lists the contents of the files that a rule takes from a history.
func takenAfter(t *testing.T, x retention.Expiry, commits []string) string {
	r := catalogtest.New(t)
	id := r.NewRepo("admin/run")
	contents := history(r, id, commits)
	repo, _ := repos.ByID(r.View(), id)
	x.Now = r.Now
	var taken []string
	for _, f := range must.Get(x.Plan(t.Context(), r.View(), repo)) {
		taken = append(taken, contents[f.SHA256])
	}
	slices.Sort(taken)
	return strings.Join(taken, " ")
}

func TestWhatARuleTakes(t *testing.T) {
	last := func(n int) retention.Expiry { return retention.Expiry{Rule: policies.Rule{Last: n}} }
	heavy := strings.Repeat("w", 999)
	for name, c := range map[string]struct {
		x       retention.Expiry
		commits string
		takes   string
	}{
		"no rule":                                  {last(0), "a=1, a=2", ""},
		"the same paths":                           {last(2), "a=1a b=1b, a=2a b=2b, a=3a b=3b", "1a 1b"},
		"cards in between":                         {last(2), "a=1, readme, a=2, readme, readme, a=3, readme", "1"},
		"uploads of several commits":               {last(2), "a=1a, b=1b, a=2a, b=2b, a=3a, readme, b=3b", ""},
		"the same, numbered by the client":         {last(2), "a=1a, #2 b=1b, a=2a, #2 b=2b, a=3a, #2 b=3b", "1a 1b"},
		"numbered, though each is whole":           {last(2), "a=1, #2 a=2, #3 a=3", "1"},
		"two uploads die after a commit":           {last(2), "a=1a b=1b, a=2a b=2b, a=3a b=3b, a=4a, a=5a", "1a 1b"},
		"the same with a folder each":              {last(1), "x/a=1a x/b=1b, -x y/a=2a, -y z/a=3a", ""},
		"the first whole upload after those":       {last(1), "a=1a b=1b, a=2a, a=3a, a=4a b=4b", "1a 1b 2a 3a"},
		"a branch whose every upload dies":         {last(1), "a=1a b=1b, @run a=2a, @run a=3a, a=4a b=4b", "2a"},
		"a frozen shard is not sent again":         {last(1), "a=1a b=1b, a=2a, -a -b, a=3a", "2a"},
		"ranks that die in turn":                   {last(2), "a=1a b=1b, a=2a b=2b, a=3a b=3b, a=4a, b=5b, a=6a, b=7b, a=8a, b=9b", "1a 1b"},
		"the same after numbered parts":            {last(1), "a=1a, #2 b=1b, a=2a, #2 b=2b, a=3a, b=4b, a=5a, b=6b", "1a 1b"},
		"a rank more, and then one less":           {last(2), "a=1a b=1b, a=2a b=2b, a=3a b=3b c=3c, a=4a b=4b, a=5a b=5b", "1a 1b 2a 2b"},
		"the index never comes":                    {last(1), "x/a=1, x/i:i1, -x y/a=2, y/i:i2, -y z/a=3, -z w/a=4", ""},
		"a tiny file comes first":                  {last(1), "a=weights-number-1 r=1, r=2, a=weights-number-2, a=weights-number-3", ""},
		"a frozen config":                          {last(1), "m/a=1 m/config:c, m/a=2, readme, m/a=3", "2"},
		"a frozen config above the steps":          {last(1), "m/step1/a=1 m/config:c, -m/step1 m/step2/a=2, readme, -m/step2 m/step3/a=3", "2"},
		"two renames":                              {last(3), "a=1, a=2, a=3, -a b=3, -b c=3", ""},
		"two renames in two commits each":          {last(3), "a=1, a=2, a=3, -a, b=3, -b, c=3", ""},
		"three updates of a log":                   {last(3), "a=1, a=2, a=3, log=x, log=y, log=z", ""},
		"an upload that deletes first":             {last(2), "a=1a, b=1b, -b a=2a, b=2b, -b a=3a, b=3b", ""},
		"the same, after a single commit":          {last(2), "a=1a b=1b, -b a=2a, b=2b, -b a=3a, b=3b", ""},
		"a shard that did not change":              {last(2), "a=1a b=1b, a=2a, a=3a b=3b, a=4a b=4b", "1a 1b 2a"},
		"weights that came back":                   {last(2), "a=1, a=2, a=3, a=1", "2"},
		"the same weights count once":              {last(3), "a=1, a=2, a=3, a=2, a=3", ""},
		"a folder for each step":                   {last(2), "step-1/a=1, step-2/a=2, step-3/a=3", ""},
		"each step replaces the last":              {last(2), "step-1/a=1a, step-1/b=1b, -step-1 step-2/a=2a, step-2/b=2b, -step-2 step-3/a=3a, step-3/b=3b", ""},
		"names that say nothing":                   {last(2), "x/a=1, -x y/a=2, -y z/a=3", ""},
		"a window of two steps":                    {last(2), "step-1/a=1, step-2/a=2, -step-1 step-3/a=3, -step-2 step-4/a=4, -step-3 step-5/a=5, -step-4 step-6/a=6, -step-5 step-7/a=7, -step-6 step-8/a=8", "1 2 3 4 5"},
		"one upload of many steps":                 {last(2), "a=1 s/step_1=1a, s/step_2=1b, s/step_3=1c, a=2 s/step_4=2a, s/step_5=2b, s/step_6=2c", ""},
		"the same, deleting the last":              {last(2), "a=1 s/step_1=1a, s/step_2=1b, -s a=2 s/step_3=2a, s/step_4=2b, s/step_5=2c", ""},
		"ranks are not steps":                      {last(2), "rank_0/a=1a, rank_1/a=1b, rank_0/a=2a, rank_1/a=2b", ""},
		"nor are shards":                           {last(2), "ckpt-1-of-2=1a, ckpt-2-of-2=1b, ckpt-1-of-2=2a, ckpt-2-of-2=2b", ""},
		"nor the ends of other words":              {last(2), "writer_0=1a, writer_1=1b, writer_0=2a, writer_1=2b", ""},
		"a deletion is no push":                    {last(1), "a=1, a=2, -a", "1"},
		"the bytes of an old regular file":         {last(1), "a=1 t:1, a=2 t:x, a=3 t:y", "2"},
		"only the head":                            {last(1), "a=1, a=2, a=3", "1 2"},
		"an upload that may be half done":          {last(1), "a=1a b=1b, a=2a b=2b, a=3a", "1a 1b"},
		"each branch has its own pushes":           {last(2), "a=1, a=2, a=3, @run a=r1, @run a=r2, @run a=r3, a=4, a=5", "1 2 3 r1"},
		"a branch that only pins a commit":         {last(2), "a=1, a=2, @stable, a=3, a=4, a=5", "1 3"},
		"pieces, and then one dies after each":     {last(1), "a=1a, b=1b, a=2a, b=2b, a=3a, b=4b, a=5a, b=6b", ""},
		"pieces, and then whole checkpoints":       {last(1), "a=1a, b=1b, a=2a b=2b, a=3a b=3b, a=4a b=4b", "1a 1b 2a 2b 3a 3b"},
		"a part of a rank more":                    {last(1), "a=1a b=1b, a=2a b=2b c=2c, a=3a b=3b", "1a 1b"},
		"uploads to folders of their own":          {last(1), "0/a=1a, 1/a=1b, -0 -1, 0/a=2a, 1/a=2b, -0 -1, 1/a=3b, -1, 1/a=4b", "1a 1b 3b"},
		"the first of four ranks dies":             {last(1), "p/a=1p, q/a=1q, r/a=1r, s/a=1s, q/a=2q, r/a=2r, s/a=2s, q/a=3q, r/a=3r, s/a=3s, q/a=4q, r/a=4r, s/a=4s", "2q 2r 2s 3q"},
		"shards named after their steps":           {last(1), "r0_1=1a, r1_1=1b, -r0_1 -r1_1, r0_2=2a, -r0_2, r0_3=3a", ""},
		"weights and states that die in turn":      {last(1), "m.pt=1, o.bin=o1, o.bin=o2, m.pt=3, o.bin=o4, m.pt=5", ""},
		"results are no pieces":                    {last(1), "m.pt=1, r.mp4=r1, m.pt=2, r.mp4=r2, m.pt=3, r.mp4=r3", "1 2 r1"},
		"two models that take turns":               {last(1), "x/m.pt=1, y/m.pt=y1, x/m.pt=2, y/m.pt=y2, x/m.pt=3, y/m.pt=y3", "1 2 y1"},
		"then each step lacks a piece":             {last(2), "x/m=1, y/o=o1, x/m=2, y/o=o2, x/m=3, y/o=o3, y/o=o4, x/m=5, y/o=o6, x/m=7, y/o=o8, x/m=9, y/o=oa, x/m=b", "1 5 o4 o6"},
		"two later runs of turns are as long":      {last(1), "x/m=1, y/o=o1, x/m=2, y/o=o2, y/o=o3, x/m=3, y/o=o4, x/m=4, x/m=5, y/o=o5, x/m=6, y/o=o6", "1 2 5 o1 o2 o3"},
		"turns, and then whole checkpoints":        {last(1), "x/m=1, y/o=o1, x/m=2, y/o=o2, y/o=o3, x/m=4 y/o=o4, x/m=5 y/o=o5", "1 2 4 o1 o2 o3 o4"},
		"a frozen file of another kind is lost":    {last(1), "m.pt=1 v.bin=v, m.pt=2, m.pt=3, -v.bin m.pt=4", "2 3"},
		"weights that become smaller, and results": {last(1), "a=larger-weights, s:s1, a=2, s:s2, a=3, s:s3, a=4, s:s4, a=5, s:s5", "2 3 4"},
		"bare numbers in the folder of a seed":     {last(1), "41/1/a=1, -41 41/2/a=2, -41 41/3/a=3", ""},
		"a bare number in a name":                  {last(1), "o_1_rank0.pt=1, -o_1_rank0.pt o_2_rank0.pt=2, -o_2_rank0.pt o_3_rank0.pt=3", ""},
		"Composer's steps":                         {last(1), "ep1-ba5-rank0.pt=1, -ep1-ba5-rank0.pt ep2-ba9-rank0.pt=2", "1"},
		"one rise in a name is no step":            {last(1), "int4.pt=1, -int4.pt int8.pt=2", ""},
		"old steps are deleted all at once":        {last(1), "t=t step-1/a=1, step-2/a=2, step-3/a=3, step-4/a=4, -step-1 -step-2 -step-3, step-5/a=5", "3"},
		"an export that is sent apart":             {last(1), "m.pt=1, m.gguf=g1, m.pt=2, m.gguf=g2, m.pt=3, m.gguf=g3", ""},
		"a frozen file is lost after a short save": {last(1), "m.pt=1 o.pt=o1 v.bin=v, m.pt=2 o.pt=o2, m.pt=3, -v.bin m.pt=4 o.pt=o4", "2 3 o2"},
		"a slight state that is cut":               {last(1), "m.pt=1" + heavy + " optimizer.pt=state, m.pt=2" + heavy + " optimizer.pt=a, m.pt=3" + heavy + " optimizer.pt=b, m.pt=4" + heavy + " optimizer.pt=c, m.pt=5 optimizer.pt=d", "2" + heavy + " 3" + heavy + " a b"},
		"any score on validation":                  {last(1), "epoch1-val_iou-0.5=1, -epoch1-val_iou-0.5 epoch2-val_iou-0.6=2", "1"},
		"the state never comes":                    {last(1), "a=1, s:s1, a=2, s:s2, a=3, a=4, a=5", "1 3 4"},
		"an edit by hand":                          {last(1), "a=1, a=2, s:s, a=3, a=4, a=5", "1 3 4"},
		"tags say what is whole":                   {last(2), "a=1a, b=1b, !t, a=2a, b=2b, a=3a, b=3b, !u, a=4a, b=4b, !v, a=5a", "2a"},
		"two tags on one checkpoint":               {last(2), "a=1a, b=1b, a=2a, b=2b, !t, s:s, !u", ""},
		"files that were cut short":                {last(2), "a=first-weights, a=later-weights, a=third-weights, a=fourth, a=fif, a=six", "first-weights"},
		"one file of many that was cut short":      {last(2), "a=weights-of-the-first-step b=1bb, a=weights-of-the-later-step b=2bb, a=weights-of-the-third-step b=3, a=weights-of-the-final-step b=4", ""},
		"tags on exports beside a new plot":        {last(3), "p=x, a=weights-number-1, a=weights-number-2, a=weights-number-3, !t, o=weights-exported p=y, !u, g=weights-quantise p=z, !v", ""},
		"three tags, with pictures between":        {last(3), "a=weights-number-1, a=weights-number-2, a=weights-number-3, !t, p=x, !u, q=y, !v", ""},
		"three tags, with exports between":         {last(3), "a=1, a=2, a=3, !t, onnx=x, !u, gguf=y, !v", ""},
		"tags on a picture that changes":           {last(3), "a=weights-number-1, a=weights-number-2, a=weights-number-3, p=x, !t, p=y, !u, p=z, !v", ""},
		"the same with a larger picture":           {last(3), "a=weights-number-1, a=weights-number-2, a=weights-number-3, p=plot-1, !t, p=plot-2, !u, p=plot-3, !v", ""},
		"the same after a small last piece":        {last(3), "a=weights-number-1, h=head-1, a=weights-number-2, h=head-2, !t, p=plot-1, !u, p=plot-2, !v, p=plot-3, !w, p=plot-4, !x", ""},
		"tags once only an adapter changes":        {last(2), "w=weights-number-1, w=weights-number-2, a=lora-1, !t, a=lora-2, a=lora-3, !u, a=lora-4, !v, a=lora-5, !w, a=lora-6, !x, a=lora-7, !y", "lora-2"},
		"tags on an adapter of frozen weights":     {last(2), "w=frozen-weights-of-the-base, a=1, b=x, a=2, b=y, !t, a=3, b=z, !u", ""},
		"a tag ends the doubt":                     {last(1), "a=1a, b=1b, a=2a b=2b, !t, a=3a b=3b, a=4a b=4b", "1a 1b 3a 3b"},
		"a commit between two parts":               {last(1), "a=1a, #2 b=1b, a=2a, =e s:s, #2 b=2b, a=3a, #2 b=3b, a=4a, #2 b=4b", "1a 2b 3a 3b"},
		"a number that is no step":                 {last(1), "m/1/a=1, m/1/a=2", "1"},
		"a state that comes apart, and then not":   {last(1), "m.a=1, o.b=o1, m.a=2, o.b=o2, m.a=3, m.a=4", ""},
		"a rare state before its weights":          {last(1), "o.b=o1, m.a=1, m.a=2, m.a=3", "2"},
		"each piece deletes the other":             {last(1), "m.a=1, -m.a o.b=o1, -o.b m.a=2, m.a=3, m.a=4", "1 2 3"},
		"releases of another model":                {last(2), "x/a=1, x/a=2, y/a=3, !t, y/a=4, !u, y/a=5, !v", ""},
		"tags on the last two of three":            {last(2), "a=1a, b=1b, a=2a, b=2b, !t, a=3a, b=3b, !u, a=4a, b=5b", "1a"},
		"seeds are not steps":                      {last(2), "41/a=1, 42/a=2, 41/a=3, 42/a=4", ""},
		"nor are the ids of runs":                  {last(1), "aaaaaaaaaaaaaaaa/step-1/a=1, -aaaaaaaaaaaaaaaa bbbbbbbbbbbbbbbb/step-2/a=2", ""},
		"a score belongs to its step":              {last(1), "epoch1-loss0.9=1, -epoch1-loss0.9 epoch2-loss0.8=2", "1"},
		"other bytes under the same step":          {last(2), "step-1/a=1, -step-1 step-2/a=2, step-2/a=3", "1"},
		"the newest is deleted and sent again":     {last(2), "a=1 t=t, a=2 t=t, a=3 t=t, -a -t, a=3 t=t", "1"},
		"the same if only changes were sent":       {last(2), "a=1 t=t, a=2, a=3, a=4, -a -t, a=4 t=t", "2"},
		"a rename and back, each with a note":      {last(2), "a=1 t=t n:1, a=2 n:2, a=3 n:3, -a -t x/a=3 x/t=t n:4, -x a=3 t=t n:5", ""},
		"the same bytes under another step":        {last(2), "step-1/a=1, -step-1 step-2/a=2, -step-2 step-3/a=2", ""},
		"a frozen file that is named each time":    {last(2), "a=1 t=t, a=2 t=t, a=3 t=t, a=4 t=t", "1 2"},
		"a folder in which only results change":    {last(2), "a=1 r=r1, a=2 r=r2, a=2 r=r3, a=2 r=r4", "r1 r2"},
		"a score after each checkpoint":            {last(2), "a=1, s:s1, a=2, s:s2, a=3, s:s3, s:s4, s:s5", "1"},
		"a part whose large file never changes":    {last(2), "t=t s:s1, #2 a=1, t=t s:s2, #2 a=2, t=t s:s3, #2 a=3, t=t s:s4, #2 a=4", "1 2"},
		"age counts from being replaced":           {retention.Expiry{Rule: policies.Rule{Within: 36 * time.Hour}}, "a=1, a=2, readme, readme, a=3, readme", "1"},
		"either part of a rule keeps a file":       {retention.Expiry{Rule: policies.Rule{Last: 3, Within: time.Hour}}, "a=1, a=2, a=3, a=4", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			if taken := takenAfter(t, c.x, strings.Split(c.commits, ",")); taken != c.takes {
				t.Errorf("it takes %q, want %q", taken, c.takes)
			}
		})
	}
}

func TestOnlyThoseWhoMayPurgeSetRules(t *testing.T) {
	r, rule := catalogtest.New(t), &policies.Rule{Last: 1}
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	repo, ann := r.NewRepo("lab/run"), r.NewUser("ann")
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann", Access: accounts.Read})
	catalogtest.Refuses(r, catalog.Forbidden, policies.SetRule{User: ann, Repo: repo, Rule: rule})
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann", Access: accounts.Write})
	catalogtest.Do(r, policies.SetRule{User: ann, Repo: repo, Rule: rule})
	catalogtest.Refuses(r, catalog.Forbidden, policies.SetRule{User: ann, Owner: lab, Rule: rule})
	catalogtest.Refuses(r, catalog.Invalid, policies.SetRule{User: ann, Repo: repo, Rule: &policies.Rule{Last: -1}})
}

func TestTheLastUploadsStayWholeHoweverTheyAreSplit(t *testing.T) {
	for seed := range uint64(200) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), catalogtest.New(t)
		id, last := r.NewRepo("admin/run"), 1+rng.IntN(4)
		var commits []string
		var uploads []map[int]string // every shard's content after each
		shards := map[int]string{}
		for upload := range 8 {
			commit := "readme"
			for _, shard := range rng.Perm(5)[:1+rng.IntN(5)] {
				if rng.IntN(2) == 0 {
					commits, commit = append(commits, commit), ""
				}
				shards[shard] = fmt.Sprint(upload, "/", shard)
				commit += fmt.Sprintf(" shard%d=%s", shard, shards[shard])
			}
			commits, uploads = append(commits, commit), append(uploads, maps.Clone(shards))
		}
		contents := history(r, id, commits)
		repo, _ := repos.ByID(r.View(), id)
		for _, f := range must.Get(retention.Expiry{Rule: policies.Rule{Last: last}, Now: r.Now}.Plan(t.Context(), r.View(), repo)) {
			for _, kept := range uploads[len(uploads)-last:] {
				if slices.Contains(slices.Collect(maps.Values(kept)), contents[f.SHA256]) {
					t.Fatalf("keeping %d of %q takes %s", last, commits, contents[f.SHA256])
				}
			}
		}
	}
}

func TestADuplicateKeepsEverythingIfItsSourceIsSetTo(t *testing.T) {
	r, byDefault := catalogtest.New(t), policies.Rule{Last: 5}
	catalogtest.Do(r, policies.SetRule{User: r.Admin, Owner: r.Admin, Rule: &byDefault})
	for own, want := range map[policies.Rule]policies.Rule{{}: {}, {Last: 1}: byDefault} {
		source := r.NewRepo(fmt.Sprint("admin/source", own.Last))
		catalogtest.Do(r, policies.SetRule{User: r.Admin, Repo: source, Rule: &own})
		id := catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: source, Name: fmt.Sprint("admin/copy", own.Last)})
		if got, _ := policies.RuleOf(r.View(), catalogtest.Do(r, lifecycle.ContinueDuplicate{User: r.Admin, Repo: id}).Repo); got != want {
			t.Errorf("the source keeps %v, and its duplicate %v", own, got)
		}
	}
}

func TestAgeCountsFromWhenABranchWasMovedOrDeleted(t *testing.T) {
	r, x := catalogtest.New(t), retention.Expiry{Rule: policies.Rule{Within: time.Hour}}
	id := r.NewRepo("admin/run")
	history(r, id, strings.Split("a=1, @moved, a=2, @deleted, a=3", ","))
	r.Now = r.Now.Add(24 * time.Hour)
	catalogtest.Do(r, branching.SetBranch{User: r.Admin, Repo: id, Name: "moved", From: "main", Overwrite: true})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: id, Name: "deleted"})
	repo, _ := repos.ByID(r.View(), id)
	for after, want := range map[time.Duration]int{59 * time.Minute: 0, 61 * time.Minute: 2} {
		x.Now = r.Now.Add(after)
		if len(must.Get(x.Plan(t.Context(), r.View(), repo))) != want {
			t.Errorf("after %v, the rule does not take %d files", after, want)
		}
	}
}

func TestAgeCountsFromTheDeletionOfABranchThatHadItsOwnCommits(t *testing.T) {
	for name, c := range map[string]struct {
		commits string
		squash  bool
		takes   int // at once, of the two old files
	}{
		"it added a file":         {"a=1, @run, a=2, a=3, @run s:s", false, 1},
		"it went back to a file":  {"a=1, a=2, a=3, @run a=1", false, 1},
		"it was squashed earlier": {"a=1, @run, a=2, a=3", true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r, x := catalogtest.New(t), retention.Expiry{Rule: policies.Rule{Within: time.Hour}}
			id := r.NewRepo("admin/run")
			history(r, id, strings.Split(c.commits, ","))
			if c.squash {
				catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: id, Branch: "run", Summary: "squash"})
			}
			r.Now = r.Now.Add(24 * time.Hour)
			catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: id, Name: "run"})
			repostest.ReleaseAll(r)
			repo, _ := repos.ByID(r.View(), id)
			for after, want := range map[time.Duration]int{59 * time.Minute: c.takes, 61 * time.Minute: 2} {
				x.Now = r.Now.Add(after)
				if got := len(must.Get(x.Plan(t.Context(), r.View(), repo))); got != want {
					t.Errorf("after %v, the rule takes %d files, want %d", after, got, want)
				}
			}
		})
	}
}

func TestAFolderThatOutgrowsTheListOfUnchangedFilesGivesItsSpaceBack(t *testing.T) {
	for _, sample := range []string{" s/%d.json:s", " s/%d.png=s"} {
		var commits []string
		samples, count := "", 0
		for step := 1; step <= 4; step++ {
			for ; count < revisions.MaxUnchanged+2*step; count++ {
				samples += fmt.Sprintf(sample, count)
			}
			commits = append(commits, fmt.Sprint("vae.pt=frozen m.pt=", step, samples))
		}
		if got := takenAfter(t, retention.Expiry{Rule: policies.Rule{Last: 1}}, commits); got != "2 3" {
			t.Errorf("with%s, the rule took %q", sample, got)
		}
	}
}

func TestARuleSaysWhereItKeepsMore(t *testing.T) {
	const pieces = "its checkpoints seem to come in pieces, since %q was sent apart. Send each checkpoint in one upload, or tag the whole ones"
	const lacks = "too few later ones name all the same files at about the same size, such as %q. " +
		"Give each checkpoint the same paths, apart from a step as in step-500/, or purge what you no longer need"
	for commits, want := range map[string][]retention.Doubt{
		"a=1, a=2, a=3, a=4": nil,
		"x/a=1, y/a=2, x/a=3, y/a=4, y/a=5, x/a=6, y/a=7": {{Branch: "main", Uploads: 3, Why: `"x/a" and "y/a" were sent in turns, and then not, ` +
			"so they may be pieces of steps that failed. Send each checkpoint in one upload, or purge what you no longer need"}},
		"x/a=1, y/a=2, z/a=3":                                nil,
		"a=1 s:s, a=2, a=3, a=4":                             {{Branch: "main", Uploads: 1, Why: fmt.Sprintf(lacks, "s")}},
		"1/a=1, @run -1 2/a=2, @run -2 3/a=3, @run -3 4/a=4": {{Branch: "run", Uploads: 1, Why: fmt.Sprintf(lacks, "2/a")}},
		"a=1a, b=1b, a=2a, b=2b, a=3a, b=3b":                 {{Branch: "main", Uploads: 4, InPieces: true, Why: fmt.Sprintf(pieces, "b")}},
	} {
		r := catalogtest.New(t)
		id := r.NewRepo("admin/run")
		history(r, id, strings.Split(commits, ","))
		repo, _ := repos.ByID(r.View(), id)
		p := retention.Expiry{Rule: policies.Rule{Last: 1}}.Planner()
		must.Get(p.Plan(t.Context(), r.View(), repo))
		if !slices.Equal(p.Doubts(), want) {
			t.Errorf("after %q it says %+v, want %+v", commits, p.Doubts(), want)
		}
	}
}

func TestAPurgedCheckpointReplacesNothing(t *testing.T) {
	r := catalogtest.New(t)
	id := r.NewRepo("admin/run")
	history(r, id, strings.Split("a=1, a=2, a=3", ","))
	repostest.Purge(r, id, 0, sha256.Sum256([]byte("2")))
	repo, _ := repos.ByID(r.View(), id)
	if doomed := must.Get(retention.Expiry{Rule: policies.Rule{Last: 2}}.Plan(t.Context(), r.View(), repo)); len(doomed) > 0 {
		t.Errorf("of two checkpoints, it takes %+v", doomed)
	}
}

func TestAMoveMakesNoRuleTakeMore(t *testing.T) {
	one, two := &policies.Rule{Last: 1}, &policies.Rule{Last: 2}
	for name, c := range map[string]struct {
		from, to *policies.Rule
		protect  bool
		want     policies.InForce
		takes    int
	}{
		"no rule, to a default":       {nil, one, false, policies.InForce{Own: true}, 0},
		"a default, to a shorter one": {two, one, false, policies.InForce{Rule: *two, Own: true}, 1},
		"a default, to the same":      {two, two, false, policies.InForce{Rule: *two}, 1},
		"a default, to none":          {two, nil, false, policies.InForce{}, 0},
		"a branch that was protected": {one, one, true, policies.InForce{Rule: *one}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := catalogtest.New(t)
			lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
			catalogtest.Do(r, policies.SetRule{User: r.Admin, Owner: r.Admin, Rule: c.from})
			catalogtest.Do(r, policies.SetRule{User: r.Admin, Owner: lab, Rule: c.to})
			if c.protect {
				catalogtest.Do(r, policies.Protect{User: r.Admin, Owner: r.Admin, Pattern: "main"})
			}
			id := r.NewRepo("admin/run")
			history(r, id, strings.Split("a=1, a=2, a=3", ","))
			moved := catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: id, To: "lab/run"})
			got := catalogtest.Ask(r, policies.GetRule{Repo: id, Owner: lab})
			doomed := must.Get(retention.Expiry{Rule: got.Rule, Now: r.Now}.Plan(t.Context(), r.View(), moved))
			if got != c.want || len(doomed) != c.takes {
				t.Errorf("the rule is %+v, and takes %d files", got, len(doomed))
			}
		})
	}
}

func TestACheckpointThatStaysDownloadsWhole(t *testing.T) {
	for name, c := range map[string]struct{ step, takes string }{
		"a regular file ends it":      {"a=N, x.log=logN, s:sN, x.log=lateN m:mN", "1 2 late1 log1 log2"},
		"its weights are then copied": {"a=N x.log=logN, best/a=N x.log=lateN", "1 late1 late2 log1 log2"},
		"a log ends it":               {"a=N, x.log=logN, x.log=lateN", "1 2 late1 log1 log2 log3"},
		"Trainer's two commits":       {"a=N x.log=logN, last/a=N last/o=oN x.log=lateN", "1 late1 late2 log1 log2 o1"},
	} {
		t.Run(name, func(t *testing.T) {
			var commits []string
			for _, n := range []string{"1", "2", "3", "4"} {
				commits = append(commits, strings.Split(strings.ReplaceAll(c.step, "N", n), ",")...)
			}
			if taken := takenAfter(t, retention.Expiry{Rule: policies.Rule{Last: 2}}, commits); taken != c.takes {
				t.Errorf("it takes %q, want %q", taken, c.takes)
			}
		})
	}
}
