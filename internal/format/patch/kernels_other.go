//go:build !amd64 || purego

package patch

func vectorKernels() []kernels { return nil }
