//go:build !amd64 || purego

package aesgcm

// There is no assembly in this build, so neither function is ever called.
const widest = 0

func (k *vectorKey) run(*message, []byte, []byte, []byte) { panic("aesgcm: no vector code") }
func substitute(uint32) uint32                            { panic("aesgcm: no vector code") }
