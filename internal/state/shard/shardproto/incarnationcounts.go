package shardproto

// IncarnationCount is the part of a tenant name's Usage.RecordsWritten that belongs to one incarnation.
type IncarnationCount struct {
	_ struct{} `cbor:",toarray"`
	// IncarnationBits is the result of collection.ID.GetIncarnationBits.
	IncarnationBits uint32
	RecordsWritten  uint64
}

// IncarnationCounts has several elements only if a rollback has undone the deletion
// of a tenant. It omits the writes to collections whose IDs name no incarnation.
type IncarnationCounts []IncarnationCount

// AddRecords returns the list with recordCount more records for incarnationBits. It may modify c.
func (c IncarnationCounts) AddRecords(incarnationBits uint32, recordCount uint64) IncarnationCounts {
	for index := range c {
		if c[index].IncarnationBits == incarnationBits {
			c[index].RecordsWritten += recordCount
			return c
		}
	}
	return append(c, IncarnationCount{IncarnationBits: incarnationBits, RecordsWritten: recordCount})
}

// NameUsage is the result of ReadUsage. It covers all incarnations that have had a tenant's name.
type NameUsage struct {
	Usage
	IncarnationCounts IncarnationCounts `cbor:",omitempty"`
}

// SelectIncarnation omits the records that other incarnations have written.
func (u NameUsage) SelectIncarnation(incarnation uint64) Usage {
	for _, count := range u.IncarnationCounts {
		if count.IncarnationBits != uint32(incarnation) {
			u.RecordsWritten -= count.RecordsWritten
		}
	}
	return u.Usage
}
