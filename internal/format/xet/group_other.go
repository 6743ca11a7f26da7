//go:build !amd64

package xet

func groupVector(*[4][]byte, []byte) (words int)   { return 0 }
func ungroupVector([]byte, *[4][]byte) (words int) { return 0 }
