package checkpoint

// This file finds whether a zip archive was written to its end.
//
// It takes more than the directory to show that for torch.save, which writes one on its way out of any exception. But its first record
// is a pickle that names every storage, and each of those must be a record. The pickle is stepped over, and never carried out.
// The directory is read as a stream, since archive/zip would keep as much of it as the file claims to have.

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
)

// The signatures and fixed sizes of a zip archive's parts.
const (
	recordStart, recordHeaderSize = "PK\x03\x04", 30
	entryStart, entrySize         = "PK\x01\x02", 46
	endStart, endSize             = "PK\x05\x06", 22
	end64Start, end64Size         = "PK\x06\x06", 56
	locatorSize                   = 20 // it lies between the two ends

	maxArchiveComment = 1<<16 - 1
)

const (
	// maxListing is the size of the largest directory that is read, and how much of a pickle is. Either has room for about half a
	// million tensors.
	maxListing = 64 << 20
	// maxNumberedKeys bounds the strings of a pickle that are remembered.
	maxNumberedKeys = 1 << 12
	// maxRecordName has room for a file's name, which torch gives to the folder in its archive.
	maxRecordName = 1024
)

// closingRecords are what torch adds to any archive when it closes it.
var closingRecords = []string{"version", ".data/version", "byteorder", ".data/serialization_id"}

// isCutSeries reports whether the last of several archives lacks its end. That of an earlier one must not pass for it.
func isCutSeries(file io.ReaderAt, size int64) (bool, error) {
	start, end, err := readEnds(file, size, 0)
	return start != nil && end == nil, err
}

// isCutArchive reports whether a file starts as a zip archive and lacks its end, or is one of torch.save and lacks a record.
func isCutArchive(file io.ReaderAt, size int64) (bool, error) {
	start, end, err := readEnds(file, size, maxArchiveComment)
	if err != nil || end == nil || len(start) < recordHeaderSize {
		return start != nil && end == nil, err
	}
	nameEnd := recordHeaderSize + int64(littleEndian(start[26:28]))
	first := inFolder(start[recordHeaderSize:min(nameEnd, int64(len(start)))])
	isPickle := first == "data.pkl" && littleEndian(start[8:10]) == 0 // and not compressed
	if !isPickle && !slices.Contains(closingRecords, first) {
		return false, nil
	}
	d, err := readDirectory(file, size, end)
	if d == nil {
		return false, err
	} else if !isPickle {
		return d.hasID && !d.hasContent, nil // The pickling itself has failed.
	}
	return d.lacksStorage(blocksAt(file, size, nameEnd+int64(littleEndian(start[28:30])), maxListing))
}

// IsProgram reports whether a file is TorchScript, which has a model's code beside its tensors.
func IsProgram(file io.ReaderAt, size int64) (bool, error) {
	_, end, err := readEnds(file, size, maxArchiveComment)
	if err != nil || end == nil {
		return false, err
	}
	d, err := readDirectory(file, size, end)
	return d != nil && d.hasCode, err
}

// readEnds returns an archive's first bytes, and its last ones up to the end of the record that ends it. end is nil if there is no
// such record, and both are if the file is no archive.
func readEnds(file io.ReaderAt, size, maxComment int64) (start, end []byte, _ error) {
	start, err := readRange(file, 0, min(size, recordHeaderSize+maxRecordName))
	if err != nil || !bytes.HasPrefix(start, []byte(recordStart)) {
		return nil, nil, err
	}
	end, err = readRange(file, max(size-end64Size-locatorSize-endSize-maxComment, 0), size)
	for comment := 0; comment <= min(int(maxComment), len(end)-endSize); comment++ {
		record := end[len(end)-comment-endSize:]
		if bytes.HasPrefix(record, []byte(endStart)) && int(littleEndian(record[20:22])) <= comment {
			return start, end[:len(end)-comment], err
		}
	}
	return start, nil, err
}

// inFolder returns a record's path within the archive's one folder.
func inFolder(name []byte) string {
	_, inner, _ := bytes.Cut(name, []byte("/"))
	return string(inner)
}

// blocksAt reads up to length bytes of a file from an offset, which may lie beyond its end.
func blocksAt(file io.ReaderAt, size, offset, length int64) *bufio.Reader {
	length = max(min(length, size-offset), 0)
	return inBlocks(io.NewSectionReader(file, offset, length), length)
}

// directory is what matters of the list of an archive's records.
type directory struct {
	storages   []uint64 // their keys, in order
	hasID      bool     // which only torch writes
	hasCode    bool     // torch.load tells TorchScript by the same record
	hasContent bool     // beside the closingRecords
}

// readDirectory returns nil for one that is too large, or is not where the archive's end says.
func readDirectory(file io.ReaderAt, size int64, end []byte) (*directory, error) {
	record := end[len(end)-endSize:]
	length, offset := littleEndian(record[12:16]), littleEndian(record[16:20])
	if at := len(end) - endSize - locatorSize - end64Size; at >= 0 && bytes.HasPrefix(end[at:], []byte(end64Start)) {
		length, offset = littleEndian(end[at+40:at+48]), littleEndian(end[at+48:at+56])
	}
	if length > maxListing || offset > uint64(size) {
		return nil, nil
	}
	d, entries, entry := &directory{}, blocksAt(file, size, int64(offset), int64(length)), make([]byte, entrySize+3<<16)
	for read := uint64(0); read < length; {
		_, err := io.ReadFull(entries, entry[:entrySize])
		name := littleEndian(entry[28:30])
		rest := entry[entrySize:][:name+littleEndian(entry[30:32])+littleEndian(entry[32:34])]
		if err == nil {
			_, err = io.ReadFull(entries, rest)
		}
		if err != nil || !bytes.HasPrefix(entry, []byte(entryStart)) {
			return nil, ifReadFailed(err)
		}
		d.add(inFolder(rest[:name]))
		read += entrySize + uint64(len(rest))
	}
	slices.Sort(d.storages)
	return d, nil
}

func (d *directory) add(name string) {
	if text, isStorage := strings.CutPrefix(name, "data/"); isStorage {
		if key, err := strconv.ParseUint(text, 10, 64); err == nil {
			d.storages = append(d.storages, key)
		}
	}
	d.hasID = d.hasID || name == ".data/serialization_id"
	d.hasCode = d.hasCode || name == "constants.pkl"
	d.hasContent = d.hasContent || !slices.Contains(closingRecords, name)
}

// ifReadFailed drops the errors that the file's own bytes have caused.
func ifReadFailed(err error) error {
	if isEnd(err) || errors.Is(err, errNoPickle) {
		return nil
	}
	return err
}

// A step is an instruction of a pickle. If it gives a string that is a number, as a storage's key is, it has that too.
type step struct {
	code  byte
	isKey bool
	key   uint64
}

// lacksStorage reports whether a pickle names a storage that is no record. torch names one by a persistent id, which is a tuple that
// ends with its key, its device and its size. Each of those three takes one instruction.
func (d *directory) lacksStorage(file *bufio.Reader) (bool, error) {
	pickle, memo, numbered := &pickleReader{Reader: file}, map[uint64]step{}, uint64(0)
	var last [4]step // the newest is the last
	remember := func(number uint64) {
		if last[3].isKey && len(memo) < maxNumberedKeys {
			memo[number] = last[3]
		}
	}
	for {
		code, argument, err := pickle.next()
		if err != nil || code == '.' {
			return false, ifReadFailed(err)
		}
		now := step{code: code}
		switch code {
		case 0x95: // FRAME
			continue
		case 0x94: // MEMOIZE
			remember(numbered)
			numbered++
			continue
		case 'q', 'r': // BINPUT
			remember(littleEndian(argument))
			continue
		case 'h', 'j': // BINGET, since Python may have one object for a key and an equal string before it
			now = memo[littleEndian(argument)]
		case 'X', 0x8c: // BINUNICODE
			now.key, err = strconv.ParseUint(string(argument), 10, 64)
			now.isKey = err == nil
		case 'Q': // BINPERSID
			if _, found := slices.BinarySearch(d.storages, last[0].key); last[0].isKey && last[3].code == 't' && !found {
				return true, nil
			}
		}
		last = [4]step{last[1], last[2], last[3], now}
	}
}
