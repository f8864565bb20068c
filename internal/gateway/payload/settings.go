package payload

import (
	"math"
	"net/netip"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
)

// parseSettings is parseBody for a request without records.
func (p *Parser) parseSettings(body []byte, validNames []string, readField func(name []byte) bool) error {
	if len(body) > maxSettingsBytes {
		return errcode.Errorf(errcode.TooLarge, "the request body of %d bytes exceeds the limit of %d", len(body), maxSettingsBytes)
	}
	return p.parseBody(body, validNames, readField)
}

// ParseEmpty checks the optional body of a route that has no request fields.
func (p *Parser) ParseEmpty(body []byte) error {
	if len(body) == 0 || string(body) == "null" {
		return nil
	}
	return p.parseSettings(body, nil, func([]byte) bool { return false })
}

// parseRequiredField decodes a body whose only known field is fieldName.
func (p *Parser) parseRequiredField(body []byte, fieldName string, readValue func() string) (string, error) {
	var value string
	isPresent := false
	err := p.parseSettings(body, []string{fieldName}, func(name []byte) bool {
		if string(name) == fieldName {
			value, isPresent = readValue(), true
		}
		return string(name) == fieldName
	})
	if err == nil && !isPresent {
		err = newInvalidError("%s: the field is required", fieldName)
	}
	return value, err
}

// ParseTenantName decodes the body that creates a tenant.
func (p *Parser) ParseTenantName(body []byte) (string, error) {
	return p.parseRequiredField(body, "name", p.readTenantName)
}

func (p *Parser) readTenantName() string {
	name := string(p.readText(maxNameLength))
	// The Rust client does not escape a name, so with URL syntax it would address another tenant.
	unescaped, err := url.PathUnescape(name)
	hasURLSyntax := strings.ContainsAny(name, `/\?#`) || err == nil && unescaped != name
	if len(name) < minNameLength || hasURLSyntax || strings.ContainsFunc(name, unicode.IsControl) {
		p.decoder.Failf(`expected at least %d characters without a slash, a backslash, "?", "#", percent-encoding or a control character, got %.40q`, minNameLength, name)
	}
	return name
}

// ValidatePathName checks what the names of all resources have in common.
func ValidatePathName(name string) error {
	if len(name) > maxNameLength || !utf8.ValidString(name) {
		return newInvalidError("path: expected a name of at most %d bytes of UTF-8, got %.40q with %d bytes", maxNameLength, name, len(name))
	}
	return nil
}

// ParseDatabaseName decodes the body that creates a database.
func (p *Parser) ParseDatabaseName(body []byte) (string, error) {
	return p.parseRequiredField(body, "name", p.readName)
}

// ParseResourceName decodes the body that updates a tenant.
func (p *Parser) ParseResourceName(body []byte) (string, error) {
	return p.parseRequiredField(body, "resource_name", func() string { return string(p.readText(maxNameLength)) })
}

// ParseForkName decodes the body that forks a collection.
func (p *Parser) ParseForkName(body []byte) (string, error) {
	return p.parseRequiredField(body, "new_name", p.readName)
}

// Swap is the body that exchanges the names of two collections.
type Swap struct {
	Names [2]string
	// IDs is nil, or has the ID that each name must have.
	IDs *[2]collection.ID
}

// ParseSwap decodes a Swap.
func (p *Parser) ParseSwap(body []byte) (swap Swap, _ error) {
	var names []string
	err := p.parseSettings(body, []string{"names", "ids"}, func(name []byte) bool {
		switch string(name) {
		case "names":
			for range p.decoder.IterateArray() {
				names = append(names, p.readName())
			}
		case "ids":
			if ids := p.readCollectionIDs(); len(ids) == 2 {
				swap.IDs = (*[2]collection.ID)(ids)
			} else {
				p.decoder.Failf("expected two collection IDs, got %d", len(ids))
			}
		default:
			return false
		}
		return true
	})
	if err != nil {
		return swap, err
	}
	if len(names) != 2 || names[0] == names[1] {
		return swap, newInvalidError("names: expected two different names, got %.40q", names[:min(len(names), 3)])
	}
	swap.Names = [2]string(names)
	return swap, nil
}

// ParseRestoreName decodes the optional body that restores a collection or a database. The name may be empty.
func (p *Parser) ParseRestoreName(body []byte) (restoredName string, err error) {
	if len(body) == 0 {
		return "", nil
	}
	err = p.parseSettings(body, []string{"name"}, func(name []byte) bool {
		if string(name) == "name" {
			restoredName = p.readName()
		}
		return string(name) == "name"
	})
	return restoredName, err
}

// ParseRestoreTenant decodes the optional body that restores a tenant.
func (p *Parser) ParseRestoreTenant(body []byte) (request tenant.RestoreRequest, err error) {
	if len(body) == 0 {
		return request, nil
	}
	err = p.parseSettings(body, []string{"name", "restore_keys"}, func(name []byte) bool {
		switch string(name) {
		case "name":
			request.Name = p.readTenantName()
		case "restore_keys":
			request.RestoresKeys = p.decoder.ReadBool()
		default:
			return false
		}
		return true
	})
	return request, err
}

// readName reads the name of a collection or a database.
func (p *Parser) readName() string {
	name := string(p.readText(maxNameLength))
	if !isValidName(name) {
		p.decoder.Failf("expected %d to %d characters from [A-Za-z0-9._-] that start and end with a letter or digit, "+
			`contain no ".." and are not an IPv4 address, got %.40q`, minNameLength, maxNameLength, name)
	}
	return name
}

func isValidName(name string) bool {
	for index, character := range []byte(name) {
		isAlphanumeric := character-'0' <= 9 || (character|0x20)-'a' < 26
		isInterior := index > 0 && index < len(name)-1
		if !isAlphanumeric && (!isInterior || (character != '.' && character != '_' && character != '-')) {
			return false
		}
	}
	_, addressErr := netip.ParseAddr(name)
	return len(name) >= minNameLength && !strings.Contains(name, "..") && addressErr != nil
}

var quotaFieldNames = []string{"requests_per_second", "max_collections", "max_stored_bytes"}

// ParseQuota decodes the body that changes a tenant's quota. An absent field keeps its value in quota.
func (p *Parser) ParseQuota(body []byte, quota tenant.Quota) (tenant.Quota, error) {
	err := p.parseSettings(body, quotaFieldNames, func(name []byte) bool {
		switch string(name) {
		case "requests_per_second":
			quota.RequestsPerSecond = int64(p.decoder.ReadCount(math.MaxInt32))
		case "max_collections":
			quota.MaxCollections = int64(p.decoder.ReadCount(math.MaxInt))
		case "max_stored_bytes":
			quota.MaxStoredBytes = int64(p.decoder.ReadCount(math.MaxInt))
		default:
			return false
		}
		return true
	})
	return quota, err
}
