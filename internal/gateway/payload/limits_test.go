package payload

import (
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
)

func TestRequestsAtTheDocumentedLimitsAreAccepted(t *testing.T) {
	var parser Parser
	for _, body := range []string{
		`{"where":{"$or":[` + repeatElements(`{"k":1}`, 4096) + `]}}`,
		`{"where_document":{"$regex":"` + strings.Repeat(`\\W`, filter.MaxPatternBytes/2) + `"}}`,
	} {
		if err := parseByRoute(&parser, "get", body); err != nil {
			t.Errorf("body=%.40s: %v", body, err)
		}
	}
	operand := record.Record{ID: make([]byte, 36), Vector: make([]float32, 4096), Document: make([]byte, 8<<10-36)}
	if _, err := parser.encodeBatch(record.OperationAdd, AdvertisedBatchSize, 0, func(int) record.Record { return operand }); err != nil {
		t.Errorf("%d records of 24 KiB: %v", AdvertisedBatchSize, err)
	}
}

func TestInstructionLimitAppliesToAllPatternsOfAFilter(t *testing.T) {
	var parser Parser
	condition := `{"$regex":"(?:` + strings.Repeat("a", 327) + `){1000}"}` // the largest of this form that Chroma accepts
	if err := parseByRoute(&parser, "get", `{"where_document":`+condition+`}`); err != nil {
		t.Errorf("pattern_count=1: %v", err)
	}
	err := parseByRoute(&parser, "get", `{"where_document":{"$or":[`+repeatElements(condition, 2)+`]}}`)
	if err == nil || !strings.Contains(err.Error(), "instructions in total") {
		t.Errorf("pattern_count=2: error=%v, expected the limit on instructions", err)
	}
}
