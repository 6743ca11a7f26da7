package changes

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasPOPCNT

// ofLines begins the list with the n differences in the first done bytes, which are as many as it can compare quickly.
func (list *offsetList) ofLines(a, b []byte) (n, done int) {
	if done = len(a) &^ (lineLen - 1); done == 0 || !hasVectors {
		return 0, 0
	}
	return differingBytes(list, &a[0], &b[:done][0], done), done
}

//go:noescape
func differingBytes(list *offsetList, a, b *byte, length int) int
