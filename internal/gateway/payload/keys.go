package payload

import (
	"strings"
	"time"
	"unicode"

	"github.com/nerola/logvec/internal/state/tenant"
)

const (
	// maxKeyNameLength is small because every query node has a copy of every key.
	maxKeyNameLength = 128
	maxExpiryYear    = 9999
)

var keyFieldNames = []string{"name", "read_only", "expires_at", "application", "database", "collection"}

// KeyRequest is the body that creates an API key. The caller derives CollectionID from CollectionName.
type KeyRequest struct {
	tenant.KeyOptions
	CollectionName string
}

// ParseKeyRequest decodes the optional body that creates an API key. An expiry must be after currentTime.
func (p *Parser) ParseKeyRequest(body []byte, currentTime time.Time) (request KeyRequest, err error) {
	if len(body) == 0 {
		return request, nil
	}
	err = p.parseSettings(body, keyFieldNames, func(name []byte) bool {
		switch string(name) {
		case "name":
			if request.Name = string(p.readText(maxKeyNameLength)); strings.ContainsFunc(request.Name, unicode.IsControl) {
				p.decoder.Failf("expected no control character, got %.40q", request.Name)
			}
		case "read_only":
			request.IsReadOnly = p.decoder.ReadBool()
		case "expires_at":
			request.ExpiresAt = p.readFutureTime(currentTime).Unix()
		case "application":
			if p.decoder.ReadBool() {
				request.Scope = max(request.Scope, tenant.ScopeApplication)
			}
		case "database":
			request.Database, request.Scope = p.readName(), max(request.Scope, tenant.ScopeDatabase)
		case "collection":
			request.CollectionName, request.Scope = p.readName(), tenant.ScopeCollection
		default:
			return false
		}
		return true
	})
	if err == nil && request.CollectionName != "" && request.Database == "" {
		err = newInvalidError("database: the field is required with collection=%q", request.CollectionName)
	}
	return request, err
}

func (p *Parser) readFutureTime(currentTime time.Time) time.Time {
	text := string(p.readText(maxNameLength))
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.Unix() <= currentTime.Unix() || parsed.UTC().Year() > maxExpiryYear {
		p.decoder.Failf("expected an RFC 3339 time after %s, got %.40q", currentTime.UTC().Format(time.RFC3339), text)
	}
	return parsed
}
