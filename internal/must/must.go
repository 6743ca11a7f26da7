// Package must is for calls that fail only if the caller is wrong, and for setting up tests.
package must

// Get returns v, and panics on an error.
func Get[T any](v T, err error) T {
	Do(err)
	return v
}

// Do panics on an error.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}
