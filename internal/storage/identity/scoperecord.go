package identity

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/wire"
)

const scopeFileName = "connection-scope.json"

// scopeRecord is a wire document with the scoped ALPN protocol that one of Seeds has accepted.
type scopeRecord struct {
	Seeds    []string `json:"seeds"`
	Protocol string   `json:"protocol"`
}

// readScopeRecord returns an empty protocol unless directory has an intact record for seeds.
func readScopeRecord(directory string, seeds []string) (protocol string) {
	if directory == "" {
		return ""
	}
	var record scopeRecord
	data, err := os.ReadFile(filepath.Join(directory, scopeFileName))
	if err != nil || wire.DecodeDocument(data, formatVersion, &record) != nil || !slices.Equal(record.Seeds, seeds) {
		return ""
	}
	return record.Protocol
}

func writeScopeRecord(directory string, record scopeRecord) error {
	if directory == "" {
		return nil
	}
	data, err := wire.EncodeDocument(formatVersion, record)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(directory, scopeFileName), data)
}
