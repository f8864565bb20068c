package shardproto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	// minPackedBytes exceeds a move of several slots, so only a large slot pays for the compression.
	minPackedBytes = 4 << 20
	// packingWindowBytes exceeds the manifest of one collection, so a fork costs only its difference from the previous one.
	packingWindowBytes = 32 << 20
	// maxManifestBytes bounds the allocation for a damaged length.
	maxManifestBytes = 1 << 30
)

// PackManifests moves large manifests to PackedManifests. All forks of a collection share its slot, and so one command.
func (t *Transfer) PackManifests() error {
	totalBytes := 0
	for index := range t.Collections {
		totalBytes += len(t.Collections[index].Entries)
	}
	if totalBytes < minPackedBytes {
		return nil
	}
	var packed bytes.Buffer
	encoder, err := zstd.NewWriter(&packed, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(packingWindowBytes))
	if err != nil {
		return err
	}
	for index := range t.Collections {
		moved := &t.Collections[index]
		err = errors.Join(err, binary.Write(encoder, binary.LittleEndian, uint32(len(moved.Entries))), binary.Write(encoder, binary.LittleEndian, moved.Entries))
		moved.Entries = nil
	}
	err = errors.Join(err, encoder.Close())
	t.PackedManifests = packed.Bytes()
	return err
}

// VisitManifests passes each element of Collections with its encoded manifest entries, until visit fails.
func (t *Transfer) VisitManifests(visit func(moved *MovedCollection, entries []byte) error) error {
	readEntries := func(moved *MovedCollection) ([]byte, error) { return moved.Entries, nil }
	if len(t.PackedManifests) > 0 {
		decoder, err := zstd.NewReader(bytes.NewReader(t.PackedManifests), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(packingWindowBytes))
		if err != nil {
			return err
		}
		defer decoder.Close()
		readEntries = func(*MovedCollection) ([]byte, error) { return readPackedManifest(decoder) }
	}
	for index := range t.Collections {
		entries, err := readEntries(&t.Collections[index])
		if err == nil {
			err = visit(&t.Collections[index], entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readPackedManifest(input io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(input, binary.LittleEndian, &length); err != nil {
		return nil, fmt.Errorf("read the length of a packed manifest: %w", err)
	}
	if length > maxManifestBytes {
		return nil, fmt.Errorf("a packed manifest has length=%d, expected at most %d", length, maxManifestBytes)
	}
	entries := make([]byte, length)
	_, err := io.ReadFull(input, entries)
	return entries, err
}
