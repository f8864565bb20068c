package process

import (
	"fmt"
	"log/slog"
	"regexp"
)

// Errors name a user's resources in two forms, because clients receive them too: Chroma's `Tenant [name]`, and
// `tenant "name"` or `id="name"`. A name can contain a bracket, so the first form extends to the last one.
var userNamePattern = regexp.MustCompile(
	`(?is)\b(tenant|database|collection|record|id)([ =])(?:\[.*\]|"(?:[^"\\]|\\.)*")`)

// RedactAttribute is a slog.HandlerOptions.ReplaceAttr that removes record IDs and the names of tenants, databases
// and collections from errors, because a log outlasts their deletion.
func RedactAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() != slog.KindAny {
		return attribute
	}
	if err, isError := attribute.Value.Any().(error); isError {
		// Unlike Error, Sprint accepts a nil pointer.
		return slog.String(attribute.Key, userNamePattern.ReplaceAllString(fmt.Sprint(err), "${1}${2}[redacted]"))
	}
	return attribute
}
