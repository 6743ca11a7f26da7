package examine

// This file tells whether safetensors and archives of torch hold one model. A name that both have must have the same type, shape and
// bytes in both. A name that only one has must equal some tensor of the same layer in the other, since libraries rename tensors as
// they save them, and leave a head that is tied to an embedding out of safetensors.
//
// Safetensors also name only one of the layers that share their weights. But the files look the same if a deeper model was made by
// repeating layers, so the caller must say whether that can be ruled out.

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"granary/internal/format/checkpoint"
	"granary/internal/format/safetensors"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

const (
	// mostTensors is how many are compared of each format, and mostListed how many bytes of a file are read to find them.
	mostTensors, mostListed = 4096, 2 << 20
	// listingMemory covers what one list of mostListed bytes is decoded into, and later the reads of AtOnce tensors.
	listingMemory = 16 * mostListed
)

var (
	errLongList = errors.New("the list of tensors is too long")
	errDiffers  = errors.New("the tensors differ")
	number      = regexp.MustCompile(`\d+`)
	layerNumber = regexp.MustCompile(`\b\d+\b`)
)

// Weights is a stored file, of which Send writes any range.
type Weights struct {
	Size int64
	Send func(w io.Writer, offset, length int64) error
}

// tensor is where one lies. Finding its start may take a read.
type tensor struct {
	safetensors.Identity
	file  *listed
	size  int64
	start func() (int64, error)
	// place is where an archive keeps it. Tensors of one file that have the same are one tensor under several names.
	place checkpoint.Pickled
}

// contents is what two tensors have in common if they are equal.
type contents struct {
	layer, dtype, shape string
	sum                 [sha256.Size]byte
}

// SameModel reports whether the safetensors and the archives have the same tensors. To say yes, it reads all of both.
// It is false for files that it cannot compare, and fails only if a read does.
// If mayShare is set, the safetensors need only one of the names that an archive has for one tensor.
func SameModel(ctx context.Context, safe, archives []Weights, mayShare bool) (bool, error) {
	if err := memory.Use(ctx, listingMemory); err != nil {
		return false, err
	}
	defer memory.Done(ctx, listingMemory)
	ours, err := listTensors(ctx, safe, inSafetensors)
	if err != nil || len(ours) == 0 {
		return false, err
	}
	theirs, err := listTensors(ctx, archives, inArchive)
	if err != nil || len(theirs) == 0 {
		return false, err
	}
	if err = compare(ctx, ours, theirs, mayShare); errors.Is(err, errDiffers) {
		return false, nil
	}
	return err == nil, err
}

// TensorNames lists the tensors of safetensors or of an archive of torch. It returns none for any other file.
func TensorNames(ctx context.Context, file Weights, isSafetensors bool) ([]string, error) {
	if err := memory.Use(ctx, listingMemory); err != nil {
		return nil, err
	}
	defer memory.Done(ctx, listingMemory)
	list := inArchive
	if isSafetensors {
		list = inSafetensors
	}
	found, err := listTensors(ctx, []Weights{file}, list)
	return slices.Collect(maps.Keys(found)), err
}

// IsProgram is checkpoint.IsProgram for a stored file.
func IsProgram(ctx context.Context, file Weights) (bool, error) {
	if err := memory.Use(ctx, listingMemory); err != nil {
		return false, err
	}
	defer memory.Done(ctx, listingMemory)
	return checkpoint.IsProgram(&listed{ranges: ranges{ctx: ctx, send: file.Send}, size: file.Size}, file.Size)
}

// IsTrainingState is checkpoint.IsTrainingState for a stored archive of torch. It is false for any other file.
func IsTrainingState(ctx context.Context, f Weights) (bool, error) {
	if err := memory.Use(ctx, listingMemory); err != nil {
		return false, err
	}
	defer memory.Done(ctx, listingMemory)
	file := &listed{ranges: ranges{ctx: ctx, send: f.Send}, size: f.Size, left: mostListed, isListing: true}
	_, pickle, invalid := openArchive(file)
	isState := invalid == nil && checkpoint.IsTrainingState(pickle, mostTensors)
	return isState, file.failure
}

// aliasesIn returns all the names of each tensor that has several in its archive, by each of them.
func aliasesIn(archives map[string]tensor) map[string][]string {
	type place struct {
		*listed
		checkpoint.Pickled
	}
	names, aliases := map[place][]string{}, map[string][]string{}
	for name, t := range archives {
		names[place{t.file, t.place}] = append(names[place{t.file, t.place}], name)
	}
	for name, t := range archives {
		if all := names[place{t.file, t.place}]; len(all) > 1 {
			aliases[name] = all
		}
	}
	return aliases
}

// compare returns errDiffers unless the two are one model.
func compare(ctx context.Context, ours, theirs map[string]tensor, mayShare bool) error {
	var aliases map[string][]string
	if mayShare {
		aliases = aliasesIn(theirs)
	}
	if hasMoreLayers(ours, theirs, nil) || hasMoreLayers(theirs, ours, aliases) {
		return errDiffers
	}
	names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(ours)), maps.Keys(theirs)))))
	var mu sync.Mutex
	found, byName := [2]map[contents]bool{{}, {}}, [2]map[string]contents{{}, {}}
	err := parallel.For(ctx, len(names), AtOnce, func(_ context.Context, i int) error {
		var copies []contents
		for side, tensors := range []map[string]tensor{ours, theirs} {
			if t, has := tensors[names[i]]; has {
				c, err := t.read()
				if err != nil {
					return err
				}
				copies = append(copies, c)
				mu.Lock()
				found[side][c], byName[side][names[i]] = true, c
				mu.Unlock()
			}
		}
		if len(slices.Compact(copies)) > 1 {
			return errDiffers
		}
		return nil
	})
	if err != nil {
		return err
	}
	isMatched := func(name string) bool { return found[0][byName[1][name]] }
	for _, name := range names {
		if c, has := byName[0][name]; has && !found[1][c] {
			return errDiffers
		} else if _, has := theirs[name]; has && !isMatched(name) && !slices.ContainsFunc(aliases[name], isMatched) {
			return errDiffers
		}
	}
	return nil
}

// hasMoreLayers reports whether a model has a name that the other has only with other numbers. Those with aliases do not count.
func hasMoreLayers(model, other map[string]tensor, aliases map[string][]string) bool {
	patterns := map[string]bool{}
	for name := range other {
		patterns[number.ReplaceAllString(name, "0")] = true
	}
	for name := range model {
		if _, has := other[name]; !has && aliases[name] == nil && patterns[number.ReplaceAllString(name, "0")] {
			return true
		}
	}
	return false
}

// read returns errDiffers for a tensor whose record is damaged.
func (t tensor) read() (contents, error) {
	start, err := t.start()
	//nolint:errorlint // A failed read may wrap an EOF, and the file's end does not.
	if errors.Is(err, zip.ErrFormat) || err == io.EOF || err == nil && (start < 0 || start > t.file.size-t.size) {
		return contents{}, errDiffers
	} else if err != nil {
		return contents{}, err
	}
	hash := sha256.New()
	err = t.file.send(hash, start, t.size)
	return contents{strings.Join(layerNumber.FindAllString(t.Name, -1), "."), t.Dtype, t.Shape, [sha256.Size]byte(hash.Sum(nil))}, err
}

// listTensors returns them by name. It returns none if a file is in another format, if there are too many, or if two have one name.
func listTensors(ctx context.Context, files []Weights, list func(*listed) ([]tensor, error)) (map[string]tensor, error) {
	all, count := map[string]tensor{}, 0
	for _, f := range files {
		file := &listed{ranges: ranges{ctx: ctx, send: f.Send}, size: f.Size, left: mostListed, isListing: true}
		some, invalid := list(file)
		file.isListing = false
		for _, t := range some {
			all[t.Name] = t
		}
		count += len(some)
		if file.failure != nil || invalid != nil || count > mostTensors || len(all) < count {
			return nil, file.failure
		}
	}
	return all, nil
}

// listed is a file that a parser reads. While that lists its tensors, it limits the reads, and keeps a failed one apart from bad contents.
type listed struct {
	ranges
	size, left int64
	isListing  bool
	failure    error
}

// ReadAt implements io.ReaderAt.
func (l *listed) ReadAt(into []byte, offset int64) (int, error) {
	within := min(int64(len(into)), l.size-offset)
	if offset < 0 || within <= 0 {
		return 0, io.EOF
	}
	if l.isListing {
		l.left -= within
		if l.left < 0 {
			return 0, errLongList
		}
	}
	n, err := l.ranges.ReadAt(into[:within], offset)
	if err != nil && l.isListing {
		l.failure = err
	} else if err == nil && n < len(into) {
		err = io.EOF
	}
	return n, err
}

func inSafetensors(file *listed) (all []tensor, _ error) {
	found, err := safetensors.ReadTensors(file, file.size)
	for _, t := range found {
		all = append(all, tensor{t.Identity, file, t.To - t.From, func() (int64, error) { return t.From, nil }, checkpoint.Pickled{}})
	}
	return all, err
}

// openArchive returns the records of an archive of torch, by their paths in its one folder, and its pickle.
func openArchive(file *listed) (records map[string]*zip.File, pickle io.Reader, _ error) {
	archive, err := zip.NewReader(file, file.size)
	if err != nil {
		return nil, nil, err
	}
	records = map[string]*zip.File{}
	for _, record := range archive.File {
		_, name, _ := strings.Cut(record.Name, "/")
		if record.Method == zip.Store && record.UncompressedSize64 <= uint64(file.size) {
			records[name] = record
		}
	}
	if records["data.pkl"] == nil {
		return nil, nil, zip.ErrFormat
	}
	pickle, err = records["data.pkl"].OpenRaw()
	return records, pickle, err
}

// inArchive leaves out empty tensors, as inSafetensors does.
func inArchive(file *listed) (all []tensor, _ error) {
	records, pickle, err := openArchive(file)
	if err != nil {
		return nil, err
	}
	found, err := checkpoint.ReadStateDict(pickle, mostTensors)
	for name, t := range found {
		record := records["data/"+t.Storage]
		if t.Size == 0 {
			continue
		} else if record == nil || t.Offset+t.Size > int64(record.UncompressedSize64) {
			return nil, zip.ErrFormat
		}
		all = append(all, tensor{safetensors.Identity{Name: name, Dtype: t.Dtype, Shape: t.Shape}, file, t.Size, func() (int64, error) {
			start, err := record.DataOffset()
			return start + t.Offset, err
		}, t})
	}
	return all, err
}
