package accounting

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/wire"
)

func FuzzReportOfPeer(f *testing.F) {
	row := Row{Target: Target{Tenant: "acme"}, Totals: Totals{RequestCount: 2, CPUTime: 3}}
	f.Add(wire.Marshal(Report{Tenants: []Row{row, row, {}}, Collections: []Row{row}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var report Report
		if wire.Unmarshal(body, &report) != nil {
			return
		}
		top := report.SelectTop(1, Rankings...)
		for _, rows := range [][]Row{top.Tenants, top.Collections} {
			isListed := map[Target]bool{}
			for _, row := range rows {
				if isListed[row.Target] || len(rows) > len(Rankings) || row.FormatMeanDuration() == "" {
					t.Errorf("rows=%+v, expected at most one distinct target per ranking", rows)
				}
				isListed[row.Target] = true
			}
		}
	})
}
