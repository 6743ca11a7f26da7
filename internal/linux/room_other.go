//go:build !linux

package linux

// FreeMemory finds none.
func FreeMemory() int64 { return 0 }
