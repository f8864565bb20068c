package gateway

import (
	"context"
	"fmt"
	"strconv"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/state/usage"
)

type usageRecord struct {
	// Tenant is nil after the deletion, because the ledger has no names.
	Tenant     *string `json:"tenant"`
	TenantID   string  `json:"tenant_id"`
	TenantHash string  `json:"tenant_hash"`
	IsDeleted  bool    `json:"deleted"`
	Day        string  `json:"day"`
	usage.Figures
}

func (g *Gateway) listUsage(ctx context.Context, e *exchange) error {
	request, err := payload.ParseUsageQuery(e.rawQuery)
	if err != nil {
		return err
	}
	request.Limit++ // The additional record starts the next page.
	records, err := g.config.Usage.ListRecords(ctx, request)
	if err != nil {
		return err
	}
	var nextCursor *string
	if lastIndex := request.Limit - 1; len(records) > lastIndex {
		records, nextCursor = records[:lastIndex], new(payload.EncodeUsageCursor(records[lastIndex].Key))
	}
	// This read follows that of the records, so a tenant that it lacks is deleted.
	names, err := g.config.Tenants.ReadNamesByIncarnation(ctx)
	if err != nil {
		return err
	}
	converted := make([]usageRecord, len(records))
	for index, record := range records {
		converted[index] = usageRecord{
			TenantID: strconv.FormatUint(record.Key.Incarnation, 10), TenantHash: fmt.Sprintf("%016x", record.Key.NameHash),
			IsDeleted: true, Day: record.Key.Day.String(), Figures: record.Figures,
		}
		// After a restore from a backup, another tenant can get the incarnation of one that the backup lacks.
		if name, exists := names[record.Key.Incarnation]; exists && usage.HashName(name) == record.Key.NameHash {
			converted[index].Tenant, converted[index].IsDeleted = &name, false
		}
	}
	return e.setJSONResponse(map[string]any{"usage": converted, "next_cursor": nextCursor})
}
