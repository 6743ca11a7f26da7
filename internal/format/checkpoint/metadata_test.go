package checkpoint

import "testing"

// Python has pickled the places of four items, as torch does. They reach 2^32 + 200 bytes into one shard, and 70,007 into the other.
const (
	placesInProtocol2 = "\x80\x02]q\x00(ctorch\x0a_StorageInfo\x0aq\x01)\x81q\x02}q\x03(X\x0d\x00\x00\x00relative_pathq\x04X\x0c\x00\x00" +
		"\x00__0_0.distcpq\x05X\x06\x00\x00\x00offsetq\x06K\x00X\x06\x00\x00\x00lengthq\x07K\xc8ubh\x01)\x81q\x08}q\x09(h\x04X" +
		"\x0c\x00\x00\x00__1_0.distcpq\x0ah\x06K\x00h\x07K\x07ubh\x01)\x81q\x0b}q\x0c(h\x04h\x05h\x06K\xc8h\x07\x8a\x05\x00\x00\x00\x00\x01ubh\x01)" +
		"\x81q\x0d}q\x0e(h\x04h\x0ah\x06K\x07h\x07Jp\x11\x01\x00ube."
	placesInProtocol4 = "\x80\x04\x95\xb2\x00\x00\x00\x00\x00\x00\x00]\x94(\x8c\x05torch\x94\x8c\x0c_StorageInfo\x94\x93\x94)\x81\x94}\x94(\x8c\x0drelative_path" +
		"\x94\x8c\x0c__0_0.distcp\x94\x8c\x06offset\x94K\x00\x8c\x06length\x94K\xc8ubh\x03)\x81\x94}\x94(h\x06\x8c\x0c__1_0.di" +
		"stcp\x94h\x08K\x00h\x09K\x07ubh\x03)\x81\x94}\x94(h\x06h\x07h\x08K\xc8h\x09\x8a\x05\x00\x00\x00\x00\x01ubh\x03)\x81\x94}\x94(h\x06h\x0ch\x08K\x07h\x09" +
		"Jp\x11\x01\x00ube."
)

func TestAShardThatIsShorterThanItsMetadataSaysIsCut(t *testing.T) {
	for _, pickle := range []string{placesInProtocol2, placesInProtocol4} {
		for sizes, want := range map[[2]int64]string{
			{1<<32 + 200, 70_007}: "", {1<<32 + 199, 70_007}: "__0_0.distcp", {1<<32 + 200, 70_006}: "__1_0.distcp", {1<<32 + 200, 0}: "__1_0.distcp",
		} {
			gap, _ := FirstGap(Check(map[string]Finding{".metadata": Metadata.ExamineBytes([]byte(pickle)),
				"__0_0.distcp": {Size: sizes[0], Measured: true}, "__1_0.distcp": {Size: sizes[1], Measured: true}}))
			if gap.Path != want {
				t.Errorf("with shards of %v bytes it finds %+v", sizes, gap)
			}
		}
	}
}
