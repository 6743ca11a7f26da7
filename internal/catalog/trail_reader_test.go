package catalog_test

func init() { unaudited["it only notes that the leader is at some work"] = []string{"NoteWork"} }
