package bundleread

import (
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
)

// RealTerms returns the terms that give a file's bytes. If they lie in bundles, read must return the frames of one of r.Terms.
func RealTerms(r files.Recipe, read func(files.Term) ([][]byte, error)) ([]files.Term, error) {
	if !r.Indirect {
		return r.Terms, nil
	}
	decoder := xet.Decoders.Get()
	defer xet.Decoders.Put(decoder)
	var list []byte
	for _, t := range r.Terms {
		frames, err := read(t)
		if err != nil {
			return nil, err
		}
		for _, frame := range frames {
			if list, err = decoder.Append(list, frame); err != nil {
				return nil, err
			}
		}
	}
	return files.DecodeTerms(list)
}
