//go:build !amd64

package xet

func groupVector(*[4][]byte, []byte) (words int)   { return 0 }
func ungroupVector([]byte, *[4][]byte) (words int) { return 0 }
func shiftVector(_, _ []byte, _ uint) (n int)      { return 0 }
