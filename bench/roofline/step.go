package roofline

// TrainerStep is the trainer's floor for a step that it sends as a patch.
func (m Machine) TrainerStep() Floor {
	return Floor{Uses: []Use{
		{Read, 2, "reading both versions"},
		{Boundaries, 1, "cutting chunks"},
		{ChunkHashes, 1, "hashing them"},
		{SHA256, 1, "hashing the files"},
		{PatchEncode, 1, "coding the patch"},
	}}
}

// HubStep is the hub's floor for a step that it receives and stores as a patch.
func (m Machine) HubStep() Floor {
	return Floor{Uses: []Use{
		{Read, m.Compression, "reading the base"},
		{CRC, m.Compression + 1, "checking the base; the new table"},
		{Decode, 1, "decoding the base"},
		{PatchDecode, 3, "the previous version's patch; the trainer's; checking the one that is stored"},
		{ChunkHashes, 1, "checking the new chunks"},
		{SHA256, 1, "hashing the files"},
		{PatchEncode, 1, "coding against the base"},
	}}
}

// ServerStep is a server's floor for a step that it fetches as a patch.
func (m Machine) ServerStep() Floor {
	writing := func(p Pass) []Use { return []Use{{p, 1, "writing the new version"}} }
	return Floor{Uses: append([]Use{
		{Read, 1, "reading the previous version"},
		{PatchDecode, 1, "applying the patch"},
		{SHA256, 1, "checking the files"},
	}, m.cheapest(writing(NewFile), writing(Overwrite), writing(DirectWrite))...)}
}
