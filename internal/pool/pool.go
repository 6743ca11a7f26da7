// Package pool reuses large values, so that hot paths neither allocate nor clear them.
package pool

import "sync"

// Of is a sync.Pool of one type. The zero value is ready.
type Of[T any] struct{ idle sync.Pool }

// Get returns a T that is new, or is as its last user left it.
func (p *Of[T]) Get() *T {
	if v, ok := p.idle.Get().(*T); ok {
		return v
	}
	return new(T)
}

// Put gives v back. The caller must not use it afterwards.
func (p *Of[T]) Put(v *T) { p.idle.Put(v) }
