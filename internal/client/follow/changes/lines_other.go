//go:build !amd64

package changes

func (*offsetList) ofLines(_, _ []byte) (n, done int) { return 0, 0 }
