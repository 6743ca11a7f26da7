package checkpoint

// This file reads the names and places of tensors from the pickle in an archive of torch. The pickle is decoded as data: nothing that it
// names is looked up or called, and one that has more than containers, plain values and tensors is not read at all.

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// instructionsPerTensor is over twice what torch writes for a tensor and its module. It bounds the memory that a pickle is decoded into.
const instructionsPerTensor = 96

var errNoStateDict = errors.New("the pickle is not one dictionary of contiguous tensors")

// Pickled is a tensor in an archive of torch: Size bytes from Offset of the record data/Storage.
type Pickled struct {
	Dtype, Shape string // as in a safetensors.Identity
	Storage      string
	Offset, Size int64
}

type elementType struct {
	dtype string
	size  int64
}

// elementTypes has torch's classes of storage, and its types for which there is no such class.
var elementTypes = map[global]elementType{
	"DoubleStorage": {"F64", 8}, "FloatStorage": {"F32", 4}, "HalfStorage": {"F16", 2}, "BFloat16Storage": {"BF16", 2},
	"LongStorage": {"I64", 8}, "IntStorage": {"I32", 4}, "ShortStorage": {"I16", 2}, "CharStorage": {"I8", 1},
	"ByteStorage": {"U8", 1}, "BoolStorage": {"BOOL", 1}, "ComplexFloatStorage": {"C64", 8},
	"uint64": {"U64", 8}, "uint32": {"U32", 4}, "uint16": {"U16", 2},
	"float8_e4m3fn": {"F8_E4M3", 1}, "float8_e5m2": {"F8_E5M2", 1}, "float8_e8m0fnu": {"F8_E8M0", 1},
}

// Besides these, a decoded value is a string, an int64, a *Pickled, or nil for any that does not matter.
type (
	global     string // the name of a class or function, without its module
	tuple      []any
	dictionary struct {
		tensors map[string]Pickled
		// inState is how many tensors it has at any depth under the key "state", and count how many under the others.
		count, inState int
		hasGroups      bool // an optimizer's state_dict has the key "param_groups"
	}
)

// unpickler is the state of a pickle's stack machine. The first flaw sets invalid, after which its values mean nothing.
type unpickler struct {
	stack   []any
	marks   []int
	memo    map[uint64]any
	state   *dictionary // the first that has tensors
	invalid bool

	isNested           bool // another has some too
	all, ofAnOptimizer int  // tensors
}

// ReadStateDict returns the tensors of a pickle by their names. It may refuse one that has more than most.
func ReadStateDict(file io.Reader, most int) (map[string]Pickled, error) {
	u, err := unpickle(file, most)
	if err != nil {
		return nil, err
	} else if u.state == nil || u.isNested {
		return nil, errNoStateDict
	}
	return u.state.tensors, nil
}

// IsTrainingState reports whether a pickle has no tensors but those of optimizers. It may be false for one that has more than most.
func IsTrainingState(file io.Reader, most int) bool {
	u, err := unpickle(file, most)
	return err == nil && u.all == u.ofAnOptimizer
}

func unpickle(file io.Reader, most int) (*unpickler, error) {
	pickle, u := &pickleReader{Reader: bufio.NewReaderSize(file, 64<<10)}, &unpickler{memo: map[uint64]any{}}
	for left := (most + 1) * instructionsPerTensor; left > 0 && !u.invalid; left-- {
		code, argument, err := pickle.next()
		if err != nil || code == '.' {
			return u, err
		}
		u.take(code, argument)
	}
	return nil, errNoStateDict
}

// take decodes one instruction. The comments have their names in Python's module pickletools.
func (u *unpickler) take(code byte, argument []byte) {
	switch code {
	case 0x80, 0x95: // PROTO, FRAME
	case '(': // MARK
		u.marks = append(u.marks, len(u.stack))
	case 'q', 'r': // BINPUT
		u.memo[littleEndian(argument)] = u.top()
	case 0x94: // MEMOIZE
		u.memo[uint64(len(u.memo))] = u.top()
	case 'h', 'j': // BINGET
		u.push(u.memo[littleEndian(argument)])
	case 'N', 'G', 0x88, 0x89, ']': // NONE, BINFLOAT, NEWTRUE, NEWFALSE, EMPTY_LIST
		u.push(nil)
	case 'K', 'M', 'J', 0x8a: // BININT, LONG1
		if len(argument) > 7 || code != 'K' && code != 'M' && len(argument) > 0 && argument[len(argument)-1] >= 0x80 {
			u.push(nil) // It is too large or negative, so it is no part of a tensor.
		} else {
			u.push(int64(littleEndian(argument)))
		}
	case 'X', 0x8c: // BINUNICODE
		u.require(len(argument) < longestArgument)
		u.push(string(argument))
	case 'c': // GLOBAL
		u.push(global(strings.TrimSuffix(string(argument), "\n")))
	case 0x93: // STACK_GLOBAL
		u.push(global(field[string](u, u.pop(2), 1)))
	case ')': // EMPTY_TUPLE
		u.push(tuple{})
	case 0x85, 0x86, 0x87: // TUPLE1 to TUPLE3
		u.push(u.pop(int(code - 0x84)))
	case 't': // TUPLE
		u.push(u.popToMark())
	case '}': // EMPTY_DICT
		u.push(&dictionary{})
	case 's': // SETITEM
		u.setItems(u.pop(2))
	case 'u': // SETITEMS
		u.setItems(u.popToMark())
	case 'a', 'b': // APPEND, BUILD
		u.drop(u.pop(1))
	case 'e': // APPENDS
		u.drop(u.popToMark())
	case 'Q': // BINPERSID, which leaves the tuple that describes a storage
	case 'R': // REDUCE
		call := u.pop(2)
		u.push(u.resultOf(field[global](u, call, 0), field[tuple](u, call, 1)))
	default:
		u.invalid = true
	}
}

func (u *unpickler) require(ok bool) bool {
	u.invalid = u.invalid || !ok
	return ok
}

// field returns an element of a tuple, which must be a T.
func field[T any](u *unpickler, t tuple, i int) (value T) {
	ok := false
	if i >= 0 && i < len(t) {
		value, ok = t[i].(T)
	}
	u.require(ok)
	return value
}

func (u *unpickler) push(value any) { u.stack = append(u.stack, value) }

func (u *unpickler) top() any {
	if !u.require(len(u.stack) > 0) {
		return nil
	}
	return u.stack[len(u.stack)-1]
}

func (u *unpickler) pop(n int) tuple {
	if !u.require(n >= 0 && n <= len(u.stack)) {
		return nil
	}
	values := slices.Clone(u.stack[len(u.stack)-n:])
	u.stack = u.stack[:len(u.stack)-n]
	return values
}

func (u *unpickler) popToMark() tuple {
	if !u.require(len(u.marks) > 0) {
		return nil
	}
	mark := u.marks[len(u.marks)-1]
	u.marks = u.marks[:len(u.marks)-1]
	return u.pop(len(u.stack) - mark)
}

// drop forgets values, none of which may be a tensor.
func (u *unpickler) drop(values tuple) {
	for _, value := range values {
		_, isTensor := value.(*Pickled)
		u.require(!isTensor)
	}
}

// setItems takes keys and values by turns.
func (u *unpickler) setItems(items tuple) {
	into, ok := u.top().(*dictionary)
	if !u.require(ok && len(items)%2 == 0) {
		return
	}
	for item := range slices.Chunk(items, 2) {
		switch value := item[1].(type) {
		case *Pickled:
			if u.state == nil {
				u.state, into.tensors = into, map[string]Pickled{}
			}
			name := field[string](u, item, 0)
			if u.state == into {
				into.tensors[name] = *value
			}
			u.isNested = u.isNested || u.state != into
			into.count++
		case *dictionary:
			if key, _ := item[0].(string); key == "state" {
				into.inState = value.count
			} else {
				into.count += value.count
			}
			value.count = 0 // It counts once, however many refer to it.
		default:
			key, _ := item[0].(string)
			into.hasGroups = into.hasGroups || key == "param_groups"
		}
	}
	if into.hasGroups {
		u.ofAnOptimizer, into.inState = u.ofAnOptimizer+into.inState, 0
	}
}

// resultOf describes what a call would return.
func (u *unpickler) resultOf(function global, arguments tuple) any {
	switch {
	case function == "OrderedDict" && len(arguments) == 0:
		return &dictionary{}
	case function == "_rebuild_parameter":
		return field[*Pickled](u, arguments, 0)
	case function == "_rebuild_tensor_v2" && len(arguments) == 6:
		return u.tensor(arguments, field[global](u, field[tuple](u, arguments, 0), 1))
	case function == "_rebuild_tensor_v3" && len(arguments) == 7:
		return u.tensor(arguments, field[global](u, arguments, 6))
	}
	u.invalid = true
	return nil
}

// tensor takes a storage, an offset into it, a shape and strides. The storage's key is its third field.
func (u *unpickler) tensor(arguments tuple, kind global) *Pickled {
	const largest, mostDimensions = math.MaxInt64 / 16, 64
	offset, shape, strides := field[int64](u, arguments, 1), field[tuple](u, arguments, 2), field[tuple](u, arguments, 3)
	element, known := elementTypes[kind]
	if !u.require(known && offset <= largest && len(shape) <= mostDimensions) {
		return nil
	}
	lengths, count, contiguous := make([]int64, len(shape)), int64(1), true
	for i := range slices.Backward(shape) {
		lengths[i] = field[int64](u, shape, i)
		contiguous = contiguous && (lengths[i] == 1 || field[int64](u, strides, i) == count)
		u.require(count <= largest/max(lengths[i], 1))
		count *= lengths[i]
	}
	u.require(contiguous || count == 0)
	u.all++
	return &Pickled{element.dtype, fmt.Sprint(lengths), field[string](u, field[tuple](u, arguments, 0), 2), offset * element.size, count * element.size}
}
