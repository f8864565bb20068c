package plan

import "github.com/nerola/logvec/internal/engine/table"

// CountScannedRows returns the rows that p would read without any index, in a collection of rowCount rows. Tenants are
// billed by it, so it depends on neither the layout of the segments nor the repetitions of a read.
func (p *Plan) CountScannedRows(rowCount int) int {
	if len(p.Searches) > 0 {
		passCount := 0
		for index := range p.Searches {
			passCount += max(1, len(p.Searches[index].Retrievers))
		}
		return passCount * rowCount
	}
	if p.IDs != nil {
		rowCount = len(p.IDs)
	}
	switch {
	case p.Vectors != nil:
		return len(p.Vectors) * rowCount
	case p.IDs != nil || len(p.Filter) > 0 || p.Order != nil || len(p.GroupKey) > 0:
		return rowCount
	case p.CountsRows:
		return 0
	case p.Limit == table.NoLimit:
		return rowCount
	}
	return min(rowCount, p.SkipCount+p.Limit)
}
