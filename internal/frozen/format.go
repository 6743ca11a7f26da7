package frozen

import (
	"fmt"
	"regexp"
	"strconv"
)

// Sprintf stands in for fmt.Sprintf, whose %q escapes the characters that Unicode does not have yet. It has no %T, %p or *.
func Sprintf(format string, args ...any) string {
	operands := make([]any, len(args))
	for i, arg := range args {
		operands[i] = operand{arg}
	}
	if false {
		_ = fmt.Sprintf(format, args...) // This has go vet check the callers' formats.
	}
	return fmt.Sprintf(format, operands...)
}

type operand struct{ value any }

var escape = regexp.MustCompile(`\\(\\|u[0-9a-f]{4}|U[0-9a-f]{8})`)

// Format implements fmt.Formatter. For %q it escapes all but ASCII, and then puts back what is printable.
func (o operand) Format(f fmt.State, verb rune) {
	format := fmt.FormatString(f, verb)
	if verb != 'q' || f.Flag('+') {
		fmt.Fprintf(f, format, o.value)
		return
	}
	fmt.Fprint(f, escape.ReplaceAllStringFunc(fmt.Sprintf("%+"+format[1:], o.value), func(escaped string) string {
		if r, _ := strconv.ParseInt(escaped[2:], 16, 32); isPrint(rune(r)) {
			return string(rune(r))
		}
		return escaped
	}))
}

// Bytes words a size as version 1.1.0 of go-humanize does, such as "1.5 kB" or "83 MB".
func Bytes(n uint64) string {
	if n < 1000 {
		return fmt.Sprintf("%d B", n)
	}
	unit, prefix := 1e3, 0
	// That library takes a logarithm, whose rounding starts the last two units a little early.
	for _, start := range []uint64{1e6, 1e9, 1e12, 1e15 - 4, 1e18 - 4928} {
		if n >= start {
			unit, prefix = unit*1e3, prefix+1
		}
	}
	size := float64(n) / unit
	// The inner conversion keeps a processor from fusing the two operations, which would round differently.
	if tenths := int(float64(size*10) + 0.5); tenths < 100 {
		return fmt.Sprintf("%d.%d %cB", tenths/10, tenths%10, "kMGTPE"[prefix])
	}
	return fmt.Sprintf("%d %cB", int(size+0.5), "kMGTPE"[prefix])
}
