// Package must turns errors into panics. It is for calls that can fail only through a bug in the caller, and for
// setting up tests.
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
