package process

import (
	"errors"
	"log/slog"
	"testing"
)

func TestRedactAttributeRemovesNamesFromErrors(t *testing.T) {
	for message, expected := range map[string]string{
		`Tenant [a] b] may have an unfinished deletion`:   `Tenant [redacted] may have an unfinished deletion`,
		`too many loads: tenant "a\" b" holds 5`:          `too many loads: tenant [redacted] holds 5`,
		`database_id=7 is not database="a" of tenant="b"`: `database_id=7 is not database=[redacted] of tenant=[redacted]`,
		`no segment has id="ann-1"`:                       `no segment has id=[redacted]`,
		`node="log-1" has cluster_id="c", offsets=[1 2]`:  `node="log-1" has cluster_id="c", offsets=[1 2]`,
	} {
		if actual := RedactAttribute(nil, slog.Any("error", errors.New(message))).Value.String(); actual != expected {
			t.Errorf("redacted=%q, expected %q", actual, expected)
		}
	}
}
