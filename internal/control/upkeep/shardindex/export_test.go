package shardindex

// NeverFinishBuilding makes every call of CatchUp wait.
func (x *Index) NeverFinishBuilding() { x.start.Do(func() {}) }
