package roofline

import "fmt"

// StepRoles are those who work on a step.
var StepRoles = []string{"trainer", "hub", "server"}

// SerialSHA256 names the cost of hashing one file, which no cores can share.
const SerialSHA256 = "serial SHA-256"

// NewBytes names the hub's floor for a push with no patches, among those of MeasureStep.
const NewBytes = "new bytes"

// MeasureStep returns SerialSHA256 and the floor of each of the StepRoles, in processor seconds for a gigabyte. It prints the cost of each pass.
func MeasureStep(seed uint64, dir string) (map[string]float64, error) {
	m, err := Measure(seed, dir, 4, Overwrite, Read, Boundaries, ChunkHashes, SHA256, SHA256Many, CRC, Decode, PatchEncode, PatchDecode, NewFile, DirectWrite,
		Hop, TLSHop, Shards, Code, Seal, Copy)
	if err != nil {
		return nil, err
	}
	for _, c := range m.Costs {
		fmt.Printf("%.3f CPU s/GB: %s\n", c.CPU, c.Pass)
	}
	return map[string]float64{"trainer": m.CPU(m.TrainerStep().Uses...), "hub": m.CPU(m.HubStep().Uses...), "server": m.CPU(m.ServerStep().Uses...),
		NewBytes: m.CPU(m.HubPush(1, true).Uses...), SerialSHA256: m.Cost(SHA256).CPU}, nil
}

func (m Machine) cheapestSHA256() Pass {
	return m.cheapest([]Use{{Pass: SHA256, Bytes: 1}}, []Use{{Pass: SHA256Many, Bytes: 1}})[0].Pass
}

// TrainerStep is the trainer's floor for a step that it sends as a patch.
func (m Machine) TrainerStep() Floor {
	return Floor{Uses: []Use{
		{Read, 2, "reading both versions"},
		{Boundaries, 1, "cutting chunks"},
		{ChunkHashes, 1, "hashing them"},
		{m.cheapestSHA256(), 1, "hashing the files"},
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
		{m.cheapestSHA256(), 1, "hashing the files"},
		{PatchEncode, 1, "coding against the base"},
	}}
}

// HubPatchedPush is the hub's floor for a stock push that it stores as a patch on an intermediate. The patch's own bytes are left out.
func (m Machine) HubPatchedPush() Floor {
	stored := m.Compression
	return Floor{Network: 2 * stored, Read: stored, Uses: []Use{
		{Hop, 1.5 * stored, "receiving from the client; sending to the base's keeper"},
		{Read, stored, "reading the base"},
		{CRC, 3*stored + 1, "the table; the frames as they arrive; the base; the new table"},
		{Decode, 3, "new chunks, on the gateway and on the stager; the base"},
		{ChunkHashes, 2, "checking new chunks; checking the patch"},
		{PatchDecode, 2, "the intermediate; checking the patch"},
		{PatchEncode, 1, "coding"},
		{m.cheapestSHA256(), 1, "hashing the files"},
	}}
}

// ServerStep is a server's floor for a step that it fetches as a patch.
func (m Machine) ServerStep() Floor {
	writing := func(p Pass) []Use { return []Use{{p, 1, "writing the new version"}} }
	return Floor{Uses: append([]Use{
		{Read, 1, "reading the previous version"},
		{PatchDecode, 1, "applying the patch"},
		{m.cheapestSHA256(), 1, "checking the files"},
	}, m.cheapest(writing(NewFile), writing(Overwrite), writing(DirectWrite))...)}
}
