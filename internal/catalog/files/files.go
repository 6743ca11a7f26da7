// Package files is the part of the catalog that says how each repository's files
// are put together from bundles, and finds files and chunks for deduplication.
//
// An upload records a file. The record has no references on its bundles until a commit names it, which is allowed only while
// all its bundles are safe enough (see Origin). A large file's commit is prepared in small steps beforehand (prepare.go).
// Purging the file gives the references up. Sweep then deletes what nothing references, in two passes.
package files

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Term is chunks [Start, End) of one of a file's bundles, Size bytes when decoded.
type Term struct {
	_                struct{} `cbor:",toarray"`
	Bundle           uint32   // index into Recipe.Bundles
	Start, End, Size uint32
}

// Limits of one file's record.
const (
	MaxFileBundles = 1 << 16
	MaxInlineTerms = 1 << 12
	MaxSamples     = 1 << 14
)

// FileInfo identifies a file whose SHA-256 the hub has computed.
type FileInfo struct {
	SHA256   catalog.SHA256
	Hash     xet.Hash
	Size     int64
	NewBytes int64 // how many of its bytes its first upload had to send
}

// Recipe says how to put a file together.
type Recipe struct {
	Bundles []xet.Hash // every bundle that it needs, once each
	Terms   []Term
	// Indirect means that the list was too long for the catalog: Terms gives
	// the bytes of the real list, whose bundles are in Bundles too.
	Indirect bool
	// Listed has the chunks that the real list names, in the order of Bundles. See Recipe.Chunks.
	Listed  []bundle.ChunkSet `cbor:",omitzero" since:"2"`
	Samples []uint64          // the Sample of each chunk that a client may name in a dedup query
	// Home is unused. Earlier releases stored a gateway here, and rows must keep their form.
	Home catalog.NodeID
}

// Digest is a short hash that tells one list of terms from another.
func (r Recipe) Digest() uint64 {
	b := make([]byte, 0, 32*len(r.Bundles)+12*len(r.Terms))
	for _, hash := range r.Bundles {
		b = append(b, hash[:]...)
	}
	for _, t := range r.Terms {
		for _, n := range [...]uint32{t.Bundle, t.Start, t.End} {
			b = binary.LittleEndian.AppendUint32(b, n)
		}
	}
	return xxhash.Sum64(b)
}

// File is a file's whole record.
type File struct {
	FileInfo
	Recipe
	// Sent is set only in RecordFiles. It has the bundles whose bytes the upload has sent: see sent.go.
	Sent BundleSet `cbor:",omitzero" since:"5"`
}

// Sample shortens a chunk hash for the dedup index. A collision costs only a useless answer.
func Sample(chunk xet.Hash) uint64 { return catalog.Key(chunk[:]).U64At(0) }

// fileRow is one repository's record of a file. Only a committed file can be read, and until then
// only its uploaders may commit it. It has references on its bundles once it is committed, or is prepared for that.
type fileRow struct {
	FileInfo
	Committed bool
	Uploaders []catalog.UserID
	Prepared  preparation      `cbor:",omitzero" since:"2"`
	Unindexed int              `cbor:",omitzero" since:"2"` // the first this many samples wait for IndexFiles
	Purged    uint64           `cbor:",omitzero" since:"2"` // the command that purged it, unless it has been committed since
	Sent      BundleSet        `cbor:",omitzero" since:"5"` // the bundles that uploads have sent, and may yet commit
	Awaited   awaited          `cbor:",omitzero" since:"6"` // those uploads
	Holders   []catalog.UserID `cbor:",omitzero" since:"5"` // see holders.go
	Held      uint64           `cbor:",omitzero" since:"6"` // the command since which it is only held: see holds.go
	Recorded  uint64           `cbor:",omitzero" since:"7"` // the command that made this row, or zero if that is not known
}

const maxUploaders = 64

// mayCommit reports whether the user may name the file in a commit.
func (r fileRow) mayCommit(v *catalog.View, repo catalog.RepoID, user catalog.UserID) bool {
	return r.isReadable(v, repo) || slices.Contains(r.Uploaders, user)
}

var (
	fileRows    = catalog.NewTable[fileRow](0x1c).ByRepo() // repository, SHA-256
	recipes     = catalog.NewTable[Recipe](0x1d).ByRepo()  // the same
	idleFiles   = catalog.NewTable[storage.Idle](0x1f)     // the same, for files that are not committed
	filesByHash = catalog.NewTable[catalog.SHA256](0x20)   // file hash, repository
	filesBySHA  = catalog.NewTable[struct{}](0x21)         // SHA-256, repository
	samples     = catalog.NewTable[catalog.SHA256](0x22)   // sample, repository: its newest file with that chunk
	singleFiles = catalog.NewTable[struct{}](0x1b)         // hash of a one-chunk bundle, then a file that uses it
)

func init() {
	fileRows.GrantsAccess(func(v *catalog.View, k catalog.Key, old fileRow) bool {
		repo, sum := splitFileKey(k)
		return old.Committed && !IsCommitted(v, repo, sum)
	})
	catalog.RegisterCommand(catalog.V1, "RecordFiles", RecordFiles{})
}

// Key is the key of a repository's row about the content with this SHA-256.
func Key(repo catalog.RepoID, sum catalog.SHA256) catalog.Key {
	return catalog.IDKey(repo).Bytes(sum[:])
}

// BundlesOf lists the bundles of a repository's file, committed or not.
func BundlesOf(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) []xet.Hash {
	recipe, _ := recipes.Get(v, Key(repo, sum))
	return recipe.Bundles
}

// RecordedBy returns the command that gave a repository its record of a file, or zero if that is not known.
func RecordedBy(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) uint64 {
	row, _ := fileRows.Get(v, Key(repo, sum))
	return row.Recorded
}

func sampleKey(sample uint64, repo catalog.RepoID) catalog.Key {
	return catalog.IDKey(sample).U64(uint64(repo))
}

// hashRepoKey is the key of a row that says that a repository has the file with this hash.
func hashRepoKey(hash [32]byte, repo catalog.RepoID) catalog.Key {
	return catalog.Key(hash[:]).U64(uint64(repo))
}

func splitFileKey(k catalog.Key) (catalog.RepoID, catalog.SHA256) {
	return catalog.RepoID(k.U64At(0)), catalog.SHA256(k[8:])
}

// RecordFiles adds files to a repository without committing them. The caller
// has computed each SHA-256 from the bundles' bytes, or copied the record, and
// has checked that User may use the chunks.
type RecordFiles struct {
	Repo  catalog.RepoID
	User  catalog.UserID
	Files []File
}

// BundleMissing refuses a file that names a bundle or chunk which is not there.
const BundleMissing catalog.Code = "BundleMissing"

// Apply implements Command.
func (c RecordFiles) Apply(tx *catalog.Tx) (struct{}, error) {
	for f := range catalog.Prefetching(tx, c.Files, c.rowKeys) {
		if len(f.Bundles) > MaxFileBundles || len(f.Terms) > MaxInlineTerms || len(f.Samples) > MaxSamples {
			return struct{}{}, catalog.Refuse(catalog.Invalid, "file %s is made of too many parts", f.SHA256)
		}
		if IsCommitted(tx.View, c.Repo, f.SHA256) {
			prefetchRecipe(tx, c.Repo, Recipe{Bundles: f.Bundles}) // its samples are indexed already
		} else {
			prefetchRecipe(tx, c.Repo, f.Recipe)
		}
		if err := keepBundles(tx, f.Recipe); err != nil {
			return struct{}{}, err
		}
		recordUpload(tx, c.Repo, c.User, f)
		healElsewhere(tx, c.Repo, f)
	}
	return struct{}{}, nil
}

// keepBundles keeps cleanup from the chunks of a recipe that is about to be recorded. It refuses if some are gone.
func keepBundles(tx *catalog.Tx, r Recipe) error {
	for i, chunks := range r.Chunks() {
		if hash := r.Bundles[i]; !storage.KeepBundle(tx, hash, chunks) {
			return catalog.Refuse(BundleMissing, "bundle %s is not stored", hash)
		}
	}
	return nil
}

// RowKeys lists the rows that recording or committing a file reads first.
func RowKeys(repo catalog.RepoID, sum catalog.SHA256) [][]byte {
	k := Key(repo, sum)
	return [][]byte{fileRows.RowKey(k), recipes.RowKey(k), idleFiles.RowKey(k)}
}

// rowKeys lists all the rows of a small file. Those of a large one are left to prefetchRecipe.
func (c RecordFiles) rowKeys(f File) [][]byte {
	keys := append(RowKeys(c.Repo, f.SHA256), filesByHash.RowKey(hashRepoKey(f.Hash, c.Repo)), filesBySHA.RowKey(hashRepoKey(f.SHA256, c.Repo)))
	if len(f.Samples) > 0 {
		keys = append(keys, samples.RowKey(sampleKey(f.Samples[0], c.Repo)))
	}
	return keys
}

// maxHealed bounds the other repositories that one upload looks at.
const maxHealed = 16

// healElsewhere offers a new upload's recipe to the other repositories that have committed the same file.
// Each takes it only if its own recipe names a bundle that is lost.
func healElsewhere(tx *catalog.Tx, except catalog.RepoID, f File) {
	f.NewBytes = 0
	offer := func(k catalog.Key) {
		if repo := catalog.RepoID(k.U64At(32)); repo != except && IsCommitted(tx.View, repo, f.SHA256) && affordsHealing(tx, repo, f) && !onlyAway(tx, repo, f.SHA256) {
			recordFile(tx, repo, 0, f)
		}
	}
	if tx.Has(catalog.AnyUploadHeals) {
		for k := range atMost(maxHealed+1, filesBySHA.Scan(tx.View, f.SHA256[:], nil)) {
			offer(k)
		}
		return
	}
	for k := range atMost(maxHealed+1, filesByHash.Scan(tx.View, f.Hash[:], nil)) {
		offer(k)
	}
}

// onlyAway reports whether a file needs no healing although some nodes are down, since it lacks nothing that they do
// not have. A new recipe would end its downloads, which are waiting for those nodes.
func onlyAway(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) bool {
	return tx.AnyDown() && storage.AllStand(tx.View, BundlesOf(tx.View, repo, sum), storage.OutOfReach)
}

// affordsHealing reports whether healing the file in one more repository leaves the upload enough of its budget.
// A repository that is skipped is healed by a later upload of the file.
func affordsHealing(tx *catalog.Tx, repo catalog.RepoID, f File) bool {
	const perBundle, perSample = 12, 5 // a generous estimate of the Work for each bundle and each sample
	if !tx.Has(catalog.CommandsHaveBudgets) {
		return true
	}
	if tx.WorkDone() > catalog.CommandBudget/2 {
		return false
	}
	old, _ := recipes.Get(tx.View, Key(repo, f.SHA256))
	most := perBundle*(len(old.Bundles)+len(f.Bundles)) + perSample*(len(old.Samples)+len(f.Samples))
	return tx.WorkDone()+catalog.Work(most) <= catalog.CommandBudget/2
}

func recordFile(tx *catalog.Tx, repo catalog.RepoID, user catalog.UserID, f File) {
	k := Key(repo, f.SHA256)
	row, exists := fileRows.Get(tx.View, k)
	old, _ := recipes.Get(tx.View, k)
	if exists && user != 0 {
		noteOtherHash(tx, repo, row.FileInfo, f.FileInfo)
	}
	if row.Committed {
		if row.addHolder(tx.View, user) {
			fileRows.Put(tx, k, row)
		}
		// The first recipe stays, unless the new one can heal the file.
		if f.Hash != row.Hash && !tx.Has(catalog.AnyUploadHeals) || slices.Equal(f.Bundles, old.Bundles) ||
			storage.AllStand(tx.View, old.Bundles, storage.ToRead) || !storage.AllStand(tx.View, f.Bundles, storage.ToReuse) {
			return
		}
	} else {
		idleFiles.Put(tx, k, storage.Idle{})
		row.Uploaders = withUser(row.Uploaders, user)
	}
	if exists {
		replaceRecipe(tx, repo, row, old, f)
		return
	}
	if tx.Has(catalog.FirstTriesUndoNothing) {
		row.Recorded = tx.Meta().LastCommand
	}
	putFile(tx, repo, row, f)
}

// replaceRecipe records f in place of a file that has this row and this old recipe.
func replaceRecipe(tx *catalog.Tx, repo catalog.RepoID, row fileRow, old Recipe, f File) {
	if row.Committed {
		storage.RefBundles(tx, f.Bundles, +1)
		storage.RefBundles(tx, old.Bundles, -1)
		if f.Hash != row.Hash {
			healedHashes.Put(tx, row.Hash[:], row.SHA256)
		}
	}
	if !slices.Equal(f.Bundles, old.Bundles) {
		keepFormerRecipe(tx, row.Hash, old, row.Committed)
	}
	f.NewBytes = max(f.NewBytes, row.NewBytes)
	unindexFile(tx, repo, File{FileInfo: row.FileInfo, Recipe: old})
	unprepare(tx, &row, old)
	putFile(tx, repo, row, f)
}

// putFile stores a file's rows, and adds it to the indexes.
func putFile(tx *catalog.Tx, repo catalog.RepoID, row fileRow, f File) {
	k := Key(repo, f.SHA256)
	row.FileInfo, row.Sent = f.FileInfo, nil
	fileRows.Put(tx, k, row)
	recipes.Put(tx, k, f.Recipe)

	filesByHash.Put(tx, hashRepoKey(f.Hash, repo), f.SHA256)
	filesBySHA.Put(tx, hashRepoKey(f.SHA256, repo), struct{}{})
	for _, s := range f.Samples {
		sk := sampleKey(s, repo)
		// A sample that leads to a committed file keeps doing so, since this upload may never be committed.
		if sum, ok := samples.Get(tx.View, sk); !ok || !IsCommitted(tx.View, repo, sum) {
			samples.Put(tx, sk, f.SHA256)
		}
	}
	for _, hash := range f.Bundles {
		if storage.IsSingle(tx.View, hash) {
			singleFiles.Put(tx, singleFileKey(hash, repo, f.SHA256), struct{}{})
		}
	}
}

func unindexFile(tx *catalog.Tx, repo catalog.RepoID, f File) {
	tx.DataChanged()
	filesByHash.Delete(tx, hashRepoKey(f.Hash, repo))
	filesBySHA.Delete(tx, hashRepoKey(f.SHA256, repo))
	for _, s := range f.Samples {
		sk := sampleKey(s, repo)
		if sum, _ := samples.Get(tx.View, sk); sum == f.SHA256 {
			samples.Delete(tx, sk)
		}
	}
	for _, hash := range f.Bundles {
		if sk := singleFileKey(hash, repo, f.SHA256); singleFiles.Has(tx.View, sk) {
			singleFiles.Delete(tx, sk)
		}
	}
}

func singleFileKey(hash xet.Hash, repo catalog.RepoID, sum catalog.SHA256) catalog.Key {
	return catalog.Key(hash[:]).Bytes(Key(repo, sum))
}

// prefetchIndex reads ahead the rows that unindexFile looks at.
func prefetchIndex(tx *catalog.Tx, repo catalog.RepoID, f File) {
	var keys [][]byte
	for _, s := range f.Samples {
		keys = append(keys, samples.RowKey(sampleKey(s, repo)))
	}
	for _, hash := range f.Bundles {
		keys = append(keys, singleFiles.RowKey(singleFileKey(hash, repo, f.SHA256)))
	}
	tx.Prefetch(keys)
}

// prefetchRecipe reads ahead the rows of a file's bundles and samples. The caller
// goes on to use them all, so it is stopped here if it cannot afford to.
func prefetchRecipe(tx *catalog.Tx, repo catalog.RepoID, r Recipe) {
	tx.Expect(len(r.Bundles) + len(r.Samples))
	keys := storage.BundleRowKeys(r.Bundles)
	for _, s := range r.Samples {
		keys = append(keys, samples.RowKey(sampleKey(s, repo)))
	}
	tx.Prefetch(keys)
	storage.PrefetchIdle(tx, r.Bundles)
}
