package wire

import (
	"encoding/json"
	"fmt"
)

// A document is a JSON object: "format_version", "content", and "checksum", the CRC-32C of the content's text.
type document struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"`
	Content       json.RawMessage `json:"content"`
}

// EncodeDocument returns content as JSON with a version and a checksum, for stored data that operators read.
func EncodeDocument(formatVersion int, content any) ([]byte, error) {
	encoded, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	return json.Marshal(document{FormatVersion: formatVersion, Checksum: ComputeChecksum(encoded), Content: encoded})
}

// DecodeDocument verifies and decodes the result of EncodeDocument.
func DecodeDocument(data []byte, formatVersion int, content any) error {
	var stored document
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	if stored.FormatVersion != formatVersion {
		return fmt.Errorf("format_version=%d, expected %d", stored.FormatVersion, formatVersion)
	}
	if checksum := ComputeChecksum(stored.Content); checksum != stored.Checksum {
		return fmt.Errorf("checksum=%08x, expected %08x", checksum, stored.Checksum)
	}
	return json.Unmarshal(stored.Content, content)
}
