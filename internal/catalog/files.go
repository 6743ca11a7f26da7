package catalog

import (
	"encoding/hex"
	"slices"

	"granary/internal/format/xet"
)

// SHA256 is a digest in the usual byte order.
type SHA256 [32]byte

func (s SHA256) String() string { return hex.EncodeToString(s[:]) }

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
	SHA256   SHA256
	Hash     xet.Hash
	Size     int64
	NewBytes int64 // of Size, how much its first upload had to send
}

// Recipe says how to put a file together.
type Recipe struct {
	Bundles []xet.Hash // every bundle that it needs, once each
	Terms   []Term
	// Indirect means that the list was too long for the catalog: Terms gives
	// the bytes of the real list, whose bundles are in Bundles too.
	Indirect bool
	Samples  []uint64 // Sample of each chunk that clients ask about
	// Home is the gateway that hashed the file, and so has it cached for the next version.
	Home NodeID
}

// File is a whole record.
type File struct {
	FileInfo
	Recipe
}

// Sample shortens a chunk hash for the dedup index. A collision costs only a useless answer.
func Sample(chunk xet.Hash) uint64 { return key(chunk[:]).u64At(0) }

// fileRow belongs to one repository. Only a committed file holds references on
// its bundles and can be read; until then it is its uploaders' to commit.
type fileRow struct {
	FileInfo
	Committed bool
	Uploaders []UserID
}

const maxUploaders = 64

// FileMissing refuses a commit that names a file which was never uploaded, is
// not the caller's to use, or has been cleaned up.
const FileMissing Code = "FileMissing"

var (
	files       = newTable[fileRow](0x1c)  // repository, SHA-256
	recipes     = newTable[Recipe](0x1d)   // the same
	fileRefs    = newTable[int64](0x1e)    // the same: how many tree entries name it
	idleFiles   = newTable[idle](0x1f)     // the same, for files that are not committed
	filesByHash = newTable[SHA256](0x20)   // file hash, repository
	filesBySHA  = newTable[struct{}](0x21) // SHA-256, repository
	samples     = newTable[SHA256](0x22)   // sample, repository: its newest file with that chunk
)

func init() { registerCommand(V1, "RecordFiles", RecordFiles{}) }

func fileKey(repo RepoID, sum SHA256) key { return key{}.u64(uint64(repo)).bytes(sum[:]) }

func splitFileKey(k key) (RepoID, SHA256) { return RepoID(k.u64At(0)), SHA256(k[8:]) }

// RecordFiles adds files to a repository without committing them. The caller
// has computed each SHA-256 from the bundles' bytes, or copied the record, and
// has checked that User may use the chunks.
type RecordFiles struct {
	Repo  RepoID
	User  UserID
	Files []File
}

// BundleMissing refuses a file that names a bundle which is not there.
const BundleMissing Code = "BundleMissing"

// Apply implements Command.
func (c RecordFiles) Apply(tx *Tx) (struct{}, error) {
	for _, f := range c.Files {
		if len(f.Bundles) > MaxFileBundles || len(f.Terms) > MaxInlineTerms || len(f.Samples) > MaxSamples {
			return struct{}{}, refuse(Invalid, "file %s is made of too many parts", f.SHA256)
		}
		if tx.committed(c.Repo, f.SHA256) {
			tx.prefetchRecipe(c.Repo, Recipe{Bundles: f.Bundles}) // its samples are indexed already
		} else {
			tx.prefetchRecipe(c.Repo, f.Recipe)
		}
		for _, hash := range f.Bundles {
			if b, ok := bundles.get(tx.View, hash[:]); !ok {
				return struct{}{}, refuse(BundleMissing, "bundle %s is not stored", hash)
			} else if b.Refs == 0 {
				tx.reviveBundle(hash)
			}
		}
		tx.recordFile(c.Repo, c.User, f)
		tx.healElsewhere(c.Repo, f)
	}
	return struct{}{}, nil
}

// maxHealed bounds the other repositories that one upload looks at.
const maxHealed = 16

// healElsewhere offers a file's recipe to the other repositories that have committed it, in case they have lost it.
func (tx *Tx) healElsewhere(except RepoID, f File) {
	f.NewBytes = 0
	n := 0
	for k := range filesByHash.scan(tx.View, f.Hash[:], nil) {
		if repo := RepoID(k.u64At(32)); repo != except && tx.committed(repo, f.SHA256) && tx.affordsHealing(repo, f) {
			tx.recordFile(repo, 0, f)
		}
		if n++; n > maxHealed {
			return
		}
	}
}

// affordsHealing keeps the other repositories from using up the budget of an upload.
// One that is passed over is healed by a later upload of the file.
func (tx *Tx) affordsHealing(repo RepoID, f File) bool {
	const perBundle, perSample = 12, 5 // of each recipe, with room to spare
	if tx.Version() < V2 {
		return true
	}
	if tx.done() > CommandBudget/2 {
		return false
	}
	old, _ := recipes.get(tx.View, fileKey(repo, f.SHA256))
	most := perBundle*(len(old.Bundles)+len(f.Bundles)) + perSample*(len(old.Samples)+len(f.Samples))
	return tx.done()+Work(most) <= CommandBudget/2
}

func (tx *Tx) recordFile(repo RepoID, user UserID, f File) {
	k := fileKey(repo, f.SHA256)
	row, exists := files.get(tx.View, k)
	old, _ := recipes.get(tx.View, k)
	if row.Committed {
		// The first recipe stays, unless the new one can heal the file.
		if f.Hash != row.Hash || slices.Equal(f.Bundles, old.Bundles) || tx.all(old.Bundles, Health.Readable) || !tx.all(f.Bundles, Health.Durable) {
			return
		}
		tx.refBundles(f.Bundles, +1)
		tx.refBundles(old.Bundles, -1)
	} else {
		idleFiles.put(tx, k, idle{})
		others := slices.DeleteFunc(row.Uploaders, func(u UserID) bool { return u == user })
		row.Uploaders = append(others[max(len(others)+1-maxUploaders, 0):], user)
	}
	if exists {
		f.NewBytes = max(f.NewBytes, row.NewBytes)
		tx.unindexFile(repo, File{row.FileInfo, old})
	}
	row.FileInfo = f.FileInfo
	files.put(tx, k, row)
	recipes.put(tx, k, f.Recipe)

	filesByHash.put(tx, key(f.Hash[:]).u64(uint64(repo)), f.SHA256)
	filesBySHA.put(tx, key(f.SHA256[:]).u64(uint64(repo)), struct{}{})
	for _, s := range f.Samples {
		sk := key{}.u64(s).u64(uint64(repo))
		// An upload that may never be committed must not hide a committed file.
		if sum, ok := samples.get(tx.View, sk); !ok || !tx.committed(repo, sum) {
			samples.put(tx, sk, f.SHA256)
		}
	}
	for _, hash := range f.Bundles {
		if b, _ := bundles.get(tx.View, hash[:]); b.Single {
			singleFiles.put(tx, key(hash[:]).bytes(k), struct{}{})
		}
	}
}

func (tx *Tx) unindexFile(repo RepoID, f File) {
	tx.dataChanged()
	filesByHash.delete(tx, key(f.Hash[:]).u64(uint64(repo)))
	filesBySHA.delete(tx, key(f.SHA256[:]).u64(uint64(repo)))
	for _, s := range f.Samples {
		sk := key{}.u64(s).u64(uint64(repo))
		if sum, _ := samples.get(tx.View, sk); sum == f.SHA256 {
			samples.delete(tx, sk)
		}
	}
	for _, hash := range f.Bundles {
		if sk := key(hash[:]).bytes(fileKey(repo, f.SHA256)); singleFiles.has(tx.View, sk) {
			singleFiles.delete(tx, sk)
		}
	}
}

func (v *View) all(hashes []xet.Hash, is func(Health) bool) bool {
	return !slices.ContainsFunc(hashes, func(h xet.Hash) bool { return !is(v.Health(v.current(h))) })
}

func (v *View) committed(repo RepoID, sum SHA256) bool {
	row, _ := files.get(v, fileKey(repo, sum))
	return row.Committed
}

// commitFile is the check that a commit makes of each file it adds: the file is
// verified, the user's to use, and durable. The same step must go on to hold it.
func (tx *Tx) commitFile(user UserID, repo RepoID, sum SHA256) (FileInfo, error) {
	k := fileKey(repo, sum)
	row, _ := files.get(tx.View, k)
	if !row.Committed && !slices.Contains(row.Uploaders, user) {
		return FileInfo{}, refuse(FileMissing, "no uploaded file has SHA-256 %s", sum)
	}
	recipe, _ := recipes.get(tx.View, k)
	if row.Committed {
		recipe.Samples = nil // they are indexed already
	}
	tx.prefetchRecipe(repo, recipe)
	tx.prefetchGenerations(recipe.Bundles)
	for _, hash := range recipe.Bundles {
		if g := tx.current(hash); g.Ref.Gen == 0 {
			return FileInfo{}, refuse(FileMissing, "part of file %s was cleaned up before its commit: upload it again", sum)
		} else if !tx.Health(g).Durable() {
			return FileInfo{}, refuse(NotDurable, "bundle %s of file %s is short of copies", hash, sum)
		}
	}
	if !row.Committed {
		row.Committed, row.Uploaders = true, nil
		files.put(tx, k, row)
		idleFiles.delete(tx, k)
		tx.refBundles(recipe.Bundles, +1)
		for _, s := range recipe.Samples {
			samples.put(tx, key{}.u64(s).u64(uint64(repo)), sum)
		}
		tx.meta.LogicalBytes += row.Size
		tx.namesChanged()
	}
	return row.FileInfo, nil
}

// purgeFile makes a file unreadable and leaves it to cleanup, whatever still
// names it. It returns the stored size of the bundles that nothing else uses.
func (tx *Tx) purgeFile(repo RepoID, sum SHA256) (freed int64) {
	k := fileKey(repo, sum)
	row, _ := files.get(tx.View, k)
	if !row.Committed {
		return 0
	}
	row.Committed = false
	files.put(tx, k, row)
	idleFiles.put(tx, k, idle{})
	recipe, _ := recipes.get(tx.View, k)
	tx.refBundles(recipe.Bundles, -1)
	for _, hash := range recipe.Bundles {
		if idleBundles.has(tx.View, hash[:]) {
			freed += int64(tx.current(hash).Ref.BodyLen)
		}
	}
	tx.meta.LogicalBytes -= row.Size
	tx.namesChanged()
	tx.dataChanged()
	return freed
}

// releaseRepoFiles releases a deleted repository's files until tx.spent, and
// reports whether any are left.
func (tx *Tx) releaseRepoFiles(repo RepoID) (more bool) {
	for k := range fileRefs.scan(tx.View, key{}.u64(uint64(repo)), nil) {
		if tx.spent() {
			return true
		}
		fileRefs.delete(tx, k)
		tx.purgeFile(splitFileKey(k))
	}
	return false
}
