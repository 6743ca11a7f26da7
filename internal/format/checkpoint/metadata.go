package checkpoint

// This file reads the .metadata of torch.distributed. It is a pickle, whose instructions are stepped over and never carried out.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
)

// The instructions of Python's pickle protocols 2 to 5, by what follows each. See its module pickletools.
var (
	fixedArguments = map[int]string{0: "().012NQR]abdelostu}\x81\x85\x86\x87\x88\x89\x8f\x90\x91\x92\x93\x94\x97\x98",
		1: "Khq\x80\x82", 2: "M\x83", 4: "Jjr\x84", 8: "G\x95"}
	// These have a length of so many bytes, and then that many more.
	countedArguments = map[int]string{1: "CU\x8a\x8c", 4: "BTX\x8b", 8: "\x8d\x8e\x96"}
	lineArguments    = map[int]string{1: "FILPSVgp", 2: "ci"}

	pickleOps = func() (ops [256]pickleOp) {
		for form, table := range map[argumentForm]map[int]string{fixed: fixedArguments, counted: countedArguments, lines: lineArguments} {
			for size, codes := range table {
				for _, code := range []byte(codes) {
					ops[code] = pickleOp{form, size}
				}
			}
		}
		return ops
	}()

	pickledShard = regexp.MustCompile(`__\d{1,9}_\d{1,9}\.distcp`)
	errNoPickle  = errors.New("it is no pickle")
)

type argumentForm uint8

const (
	fixed argumentForm = iota + 1
	counted
	lines
)

type pickleOp struct {
	form argumentForm
	size int
}

// longestArgument is how much of an argument is looked at.
const longestArgument = 4096

// pickleReader steps through a pickle.
type pickleReader struct {
	*bufio.Reader
	buffer [longestArgument]byte
}

// next returns an instruction, and the start of its argument, which is valid until the next call.
func (p *pickleReader) next() (code byte, argument []byte, err error) {
	if code, err = p.ReadByte(); err != nil {
		return 0, nil, err
	}
	switch op := pickleOps[code]; op.form {
	case fixed:
		argument, err = p.take(uint64(op.size))
	case counted:
		if argument, err = p.take(uint64(op.size)); err == nil {
			argument, err = p.take(littleEndian(argument))
		}
	case lines:
		for i := 0; i < op.size && err == nil; i++ {
			if argument, err = p.ReadSlice('\n'); errors.Is(err, bufio.ErrBufferFull) {
				err = errNoPickle
			}
		}
	default:
		err = errNoPickle
	}
	return code, argument, err
}

func (p *pickleReader) take(length uint64) ([]byte, error) {
	start := p.buffer[:min(length, longestArgument)]
	_, err := io.ReadFull(p, start)
	if err == nil {
		_, err = p.Discard(int(min(length-uint64(len(start)), math.MaxInt)))
	}
	return start, err
}

func littleEndian(b []byte) uint64 {
	var whole [8]byte
	copy(whole[:], b)
	return binary.LittleEndian.Uint64(whole[:])
}

// storageScan finds how far into each shard the items reach. torch pickles each item's place as the fields relative_path, offset and length.
type storageScan struct {
	ends     map[string]int64  // by shard
	memo     map[uint64]string // those of the strings that the pickle has numbered which matter here
	numbered uint64
	last     string // the string that the last instruction gave, if it matters
	shard    string
	offset   int64
}

func (s *storageScan) take(code byte, argument []byte) {
	const memoize, frame = 0x94, 0x95
	before := s.last
	switch code {
	case frame:
		return
	case memoize:
		s.remember(s.numbered)
		s.numbered++
		return
	case 'q', 'r':
		s.remember(littleEndian(argument))
		return
	case 'h', 'j':
		s.last = s.memo[littleEndian(argument)]
	case 'X', 'V', 0x8c:
		s.last = s.noteText(argument)
	case 'K', 'M', 'J', 0x8a:
		s.last = ""
		s.noteNumber(before, int64(littleEndian(argument)))
	default:
		s.last, s.shard = "", ""
	}
	if before == "relative_path" {
		s.shard, s.offset = s.last, 0
	}
}

func (s *storageScan) remember(number uint64) {
	if s.last != "" && len(s.memo) < 4*maxDistributedShards {
		s.memo[number] = s.last
	}
}

// noteText notes the shards that a string names, and returns the string if it matters.
func (s *storageScan) noteText(argument []byte) string {
	text := string(argument)
	if text == "relative_path" || text == "offset" || text == "length" {
		return text
	} else if !strings.Contains(text, distributedShard) {
		return ""
	}
	var name string
	for _, name = range pickledShard.FindAllString(text, -1) {
		name = strings.Clone(name)
		if _, known := s.ends[name]; !known && len(s.ends) < maxDistributedShards {
			s.ends[name] = 0
		}
	}
	if name != text {
		return ""
	}
	return name
}

func (s *storageScan) noteNumber(field string, n int64) {
	end, known := s.ends[s.shard]
	if field == "offset" {
		s.offset = n
	} else if field == "length" && known {
		s.ends[s.shard] = max(end, s.offset+n)
	}
}

// examineMetadata reads the file in blocks, since it can have gigabytes. It finds nothing in one that is no pickle.
func examineMetadata(file io.ReaderAt, size int64) (f Finding, _ error) {
	const protocol, stop = 0x80, '.' // a pickle's first and last instruction
	pickle := &pickleReader{Reader: inBlocks(file, size)}
	if start, err := pickle.Peek(int(min(size, 2))); err != nil || len(start) < 2 || start[0] != protocol || start[1] < 2 || start[1] > 5 {
		return f, err
	}
	scan := storageScan{ends: map[string]int64{}, memo: map[uint64]string{}}
	code, argument, err := pickle.next()
	for ; err == nil && code != stop; code, argument, err = pickle.next() {
		scan.take(code, argument)
	}
	f.Cut = isEnd(err)
	if err != nil && !f.Cut && !errors.Is(err, errNoPickle) {
		return f, err
	}
	f.Shards = slices.Sorted(maps.Keys(scan.ends))
	for _, name := range f.Shards {
		f.Lengths = append(f.Lengths, scan.ends[name])
	}
	return f, nil
}
