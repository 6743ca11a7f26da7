package backup

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

func only(keys ...Key) Keys { return func() []Key { return keys } }

func TestARetiredKeyOpensOnlyTheBackupsOfItsTime(t *testing.T) {
	old, now := KeyOf(rpc.NewSecret()), time.Now().Truncate(time.Second)
	keys := only(KeyOf(rpc.NewSecret()), Key{Key: old.Key, Retired: now, LastID: 7})
	x, err := openIndex(keys, index{Backup: storage.Backup{ID: 7, Time: now.Add(time.Hour)}}.seal(only(old)))
	if err != nil || x.ID != 7 || !x.Time.Equal(now) {
		t.Errorf("opened %+v, %v", x, err)
	}
	later := index{Backup: storage.Backup{ID: 8}}
	if _, err := openIndex(keys, later.seal(only(old))); err == nil {
		t.Error("the retired key sealed a later backup")
	}
	if _, err := openIndex(only(old), later.seal(keys)); err == nil {
		t.Error("the retired key opened a later backup")
	}
}

func TestARetiredKeyOpensTheOtherHistoriesBackupsThatItNames(t *testing.T) {
	old := KeyOf(rpc.NewSecret())
	keys := only(KeyOf(rpc.NewSecret()), Key{Key: old.Key, Retired: time.Now(), LastID: 7, Others: []Other{{ID: 90, Catalog: 80}}})
	for b, opens := range map[storage.Backup]bool{{ID: 90, EarlierIDs: 80}: true, {ID: 91, EarlierIDs: 80}: false, {ID: 90, EarlierIDs: 1}: false} {
		if _, err := openIndex(keys, index{Backup: b}.seal(only(old))); (err == nil) != opens {
			t.Errorf("opening %+v gives %v", b, err)
		}
	}
}

func TestIndexIsSealed(t *testing.T) {
	secret, key := only(KeyOf(rpc.NewSecret())), [32]byte(bytes.Repeat([]byte{7}, 32))
	sealed := index{Segments: []storage.Generation{{Key: key}}}.seal(secret)
	if x, err := openIndex(secret, sealed); err != nil || x.Segments[0].Key != key {
		t.Fatalf("opened %+v, %v", x, err)
	}
	if _, err := openIndex(only(KeyOf(rpc.NewSecret())), sealed); err == nil || bytes.Contains(sealed, key[:]) {
		t.Fatal("the index can be read without the cluster's key")
	}
	for i := range sealed {
		flipped := slices.Clone(sealed)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, sealed[:i]} {
			if _, err := openIndex(secret, bad); err == nil {
				t.Fatalf("accepted damage at byte %d", i)
			}
		}
	}
}

func TestWhichBackupsAreKept(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var state storage.Backups
	run := func(cmd catalog.Command[storage.Backups], want ...uint64) {
		t.Helper()
		if state, err = Apply(db, cmd); err != nil {
			t.Fatal(err)
		}
		var safe []uint64
		for id := range state.Latest {
			if !state.Condemned(id + 1) {
				safe = append(safe, id+1)
			}
		}
		if !slices.Equal(safe, want) {
			t.Fatalf("after %+v the hosts keep %v, want %v", cmd, safe, want)
		}
	}
	begin := storage.BeginBackup{KeepFor: 24 * time.Hour}
	finish := func(id uint64) storage.FinishBackup {
		return storage.FinishBackup{Backup: storage.Backup{ID: id, Time: time.Now().Add(-time.Hour)}, KeepFor: begin.KeepFor}
	}
	run(begin, 1)
	run(begin, 2)
	if _, err := Apply(db, finish(1)); err == nil {
		t.Fatal("a condemned backup was finished")
	}
	run(finish(2), 2)
	run(begin, 2, 3)
	run(finish(3), 2, 3)
	run(begin, 2, 3, 4)
	run(finish(4), 2, 3, 4)
	run(begin, 2, 3, 4, 5)
	run(finish(5), 3, 4, 5)
	run(storage.BeginBackup{KeepFor: time.Minute}, 5, 6)
}

func TestRestoringTwiceReusesNoNumber(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, id := range []uint64{1000, 1 << 50} {
		b := index{Backup: storage.Backup{Time: now}, LastCommand: id}
		first, second := floorFor(b, now), floorFor(b, now.Add(time.Minute))
		if second-first < 1e7 || floorFor(index{LastCommand: first}, time.Time{}) < first+idGap {
			t.Fatalf("floors %d and %d are too close", first, second)
		}
	}
}

func TestRestoreTakesTheNewestBackupWhateverItsNumber(t *testing.T) {
	s, now := &claims{indexes: map[uint64]index{}}, time.Now()
	const year = 365 * 24 * time.Hour
	for id, age := range map[uint64]time.Duration{3: -year, 4: 0, 5: 0, 19: time.Hour} { // 3 was taken by a leader whose clock was ahead
		s.indexes[id] = index{Backup: storage.Backup{ID: id, EarlierIDs: id / 10 * 10, Time: now.Add(-age)}}
	}
	if x, err := (Restore{Progress: func(string, ...any) {}}).choose(s); err != nil || x.ID != 5 {
		t.Errorf("it chose backup %d: %v", x.ID, err)
	}
}
