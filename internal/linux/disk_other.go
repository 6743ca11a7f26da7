//go:build !linux

package linux

// RoomOnDisk finds none.
func RoomOnDisk(string) int64 { return 0 }
