package xet

// The protocol limits a bundle's length as it is sent, and the JavaScript client fills that with compressed chunks. A hub
// limits the decoded size too, so it stores such a bundle as several. Where it is split depends only on its chunks' sizes.
// A manifest lists those, so any gateway can turn the client's terms into terms of the stored bundles.

import "slices"

// maxSplitChunks bounds how many chunks of split bundles a manifest's terms may name, since each is hashed. That is about 1 TB.
const maxSplitChunks = 1 << 24

// StartsPart reports whether a chunk of this size starts a new bundle, after so many decoded bytes in the last.
func StartsPart(decoded, size int) bool { return decoded+size > MaxBundleDecoded }

// parts returns the bundles that a client's bundle is stored as.
func (l Listing) parts() (parts []Listing) {
	for rest := l.Chunks; len(rest) > 0; {
		var tree Tree
		n := 0
		for decoded := 0; n < len(rest) && !StartsPart(decoded, int(rest[n].Size)); n++ {
			decoded += int(rest[n].Size)
			tree.Add(rest[n].Hash, int(rest[n].Size))
		}
		parts, rest = append(parts, Listing{tree.BundleHash(), rest[:n]}), rest[n:]
	}
	return parts
}

// noteIfSplit keeps the parts of a listed bundle that has several.
func (r *recordReader) noteIfSplit(l Listing) {
	decoded := 0
	for _, c := range l.Chunks {
		decoded += int(c.Size)
	}
	if decoded <= MaxBundleDecoded {
		return
	} else if slices.ContainsFunc(l.Chunks, func(c Chunk) bool { return c.Size > MaxChunkLen }) {
		r.fail(malformed("bundle %s is listed with a chunk of over %d bytes", l.Bundle, MaxChunkLen))
	}
	const chunksPerTerm = 4 // which take no more memory than is reserved for one term
	r.reserve(0, len(l.Chunks)/chunksPerTerm)
	if r.err == nil {
		r.split[l.Bundle] = l.parts()
	}
}

// storedTerms replaces each term of a split bundle by terms of its parts. The listing proves that the sender knows their chunks.
func (r *recordReader) storedTerms(terms []Term) (stored []Term) {
	if !slices.ContainsFunc(terms, func(t Term) bool { return r.split[t.Bundle] != nil }) {
		return terms
	}
	for _, t := range terms {
		parts := r.split[t.Bundle]
		if parts == nil {
			stored = append(stored, t)
			continue
		}
		start, end := int(t.Start), int(t.End)
		r.splitChunks += end - start
		if r.splitChunks > maxSplitChunks {
			r.fail(malformed("a manifest may name at most %d chunks of bundles that decode to over %d bytes", maxSplitChunks, MaxBundleDecoded))
		}
		for _, part := range parts {
			if from, to := max(start, 0), min(end, len(part.Chunks)); from < to {
				if start < 0 {
					r.reserve(0, 1)
				}
				if r.err != nil {
					return nil
				}
				stored = append(stored, part.term(from, to))
			}
			start, end = start-len(part.Chunks), end-len(part.Chunks)
		}
		if end > 0 {
			r.fail(malformed("bundle %s is listed with fewer than %d chunks", t.Bundle, t.End))
		}
	}
	return stored
}

func (l Listing) term(start, end int) Term {
	t := Term{Bundle: l.Bundle, Start: uint32(start), End: uint32(end), Listed: true,
		Verification: VerificationHash(start, end, func(i int) Hash { return l.Chunks[i].Hash })}
	for _, c := range l.Chunks[start:end] {
		t.Size += c.Size
	}
	return t
}
