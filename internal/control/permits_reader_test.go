package control

func init() { closed = append(closed, "NoteWork") }
