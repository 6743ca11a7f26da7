package checkpoint

import (
	"archive/zip"
	"bytes"
	"io"
	"strings"
	"testing"

	"granary/internal/must"
)

// archiveOf stores records as torch does. The first has the pickle.
func archiveOf(pickle, names string) []byte {
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	for name := range strings.FieldsSeq(names) {
		must.Get(io.WriteString(must.Get(w.CreateHeader(&zip.FileHeader{Name: "model/" + name, Extra: []byte("FB\x02\x00ZZ")})), pickle))
		pickle = "bytes"
	}
	must.Do(w.Close())
	return archive.Bytes()
}

const closing = " version .data/serialization_id"

func TestASaveThatLacksAStorageIsCut(t *testing.T) {
	// The storage's key is the string that came before it as a dictionary's.
	const sharedKey = "\x80\x02}X\x01\x00\x00\x002q\x01(X\x07\x00\x00\x00storagectorch\nFloatStorage\nh\x01X\x03\x00\x00\x00cpuK\x06tQs."
	for _, pickle := range []string{stateDict2, stateDict4, sharedKey} {
		for names, cut := range map[string]bool{
			"data.pkl byteorder data/0 data/1 data/2" + closing: false,
			"data.pkl data/2 data/0 data/1":                     false,
			"data.pkl byteorder data/0 data/1" + closing:        true,
			"data.pkl" + closing:                                true,
			closing:                                             true,
			"version":                                           false,
			closing + " weights/0":                              false,
			"weights.npy data.pkl":                              false,
		} {
			if got := Archive.ExamineBytes(archiveOf(pickle, names)).Cut; got != cut {
				t.Errorf("%.10q with the records %s is cut: %v", pickle, names, got)
			}
		}
	}
}

// metered counts reads, and fails the one whose number it is given.
type metered struct {
	*bytes.Reader
	reads, bytes, failAt int
}

func (m *metered) ReadAt(into []byte, offset int64) (int, error) {
	m.reads, m.bytes = m.reads+1, m.bytes+len(into)
	if m.reads == m.failAt {
		return 0, io.ErrUnexpectedEOF
	}
	return m.Reader.ReadAt(into, offset)
}

func TestASaveIsJudgedByFourReadsThatMustAllSucceed(t *testing.T) {
	archive := archiveOf(stateDict2+string(make([]byte, 8<<20)), "data.pkl data/0 data/1 data/2"+closing)
	for failAt := range 5 {
		file := &metered{Reader: bytes.NewReader(archive), failAt: failAt}
		if _, err := Archive.Examine(file, file.Size()); (err != nil) != (failAt > 0) || file.reads > 4 || file.bytes > 2<<20 {
			t.Errorf("read %d was to fail, and %d reads of %d bytes ended with %v", failAt, file.reads, file.bytes, err)
		}
	}
}

func FuzzAnArchiveIsJudgedWithoutReadingBeyondIt(f *testing.F) {
	f.Add(archiveOf(stateDict2, "data.pkl data/0 data/1"+closing))
	f.Add(archiveOf(stateDict4, "data.pkl data/0 data/1 data/2"))
	f.Add(archiveOf("3", closing))
	f.Fuzz(func(t *testing.T, archive []byte) {
		file := &metered{Reader: bytes.NewReader(archive)}
		if _, err := Archive.Examine(file, file.Size()); err != nil || file.bytes > 4*len(archive) {
			t.Fatalf("reading %d bytes ended with %v", file.bytes, err)
		}
	})
}
