package filter

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/overload"
)

func TestLongTextMatchesLikeTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	fragments := []string{strings.Repeat("ab", 70), strings.Repeat("ab", 70), "ab", "é"}
	for range 3000 {
		document, text := concatenateRandomly(random, fragments, 20), concatenateRandomly(random, fragments, 5)
		expected := strings.Contains(document, text)
		if actual := NewDocumentContains([]byte(text)).MatchRecord(nil, []byte(document)); actual != expected {
			t.Fatalf("document=%q text=%q: match=%t", document, text, actual)
		}
	}
}

// checkCountingContext counts how often a computation tests for its cancellation.
type checkCountingContext struct {
	context.Context
	checkCount int
}

func (c *checkCountingContext) Err() error {
	c.checkCount++
	return nil
}

func TestSearchForAPeriodicTextIsLinearAndYields(t *testing.T) {
	const period, periodCount = "abcdefghijklmnopq", 60_000
	var meter overload.Meter
	ctx := &checkCountingContext{Context: t.Context()}
	meter.Start(ctx, overload.NewScheduler(overload.Config{}, nil), "tenant")
	defer meter.Stop()
	document := []byte(strings.Repeat(period, periodCount) + "!")
	isMatch := NewDocumentContains(document[len(document)/2:]).MatchMetered(&meter, nil, document)
	if bytesPerCheck := len(document) / max(ctx.checkCount, 1); !isMatch || bytesPerCheck < 10_000 || bytesPerCheck > 100_000 {
		t.Errorf("match=%t bytes_per_check=%d, expected a match and 10,000 to 100,000 bytes", isMatch, bytesPerCheck)
	}
}
