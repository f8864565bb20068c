package backup

import (
	"bytes"
	"context"
	"io"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A key file is a blob of pairs in ascending key order. The File that refers to it has its checksum.
//
//	uint8  format version
//	       per pair: uint32 key length, uint32 value length, the key, the value
//
// In a file of Raft entries, a key is a little-endian uint64 index.
const (
	keyFileFormatVersion = 1
	pairHeaderBytes      = 8
	// downloadChunkBytes is read with parallel requests.
	downloadChunkBytes = 4 * objectstore.PartBytes
)

// File refers to a key file.
type File struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	// Checksum is the CRC-32C of the whole blob.
	Checksum uint32 `json:"checksum"`
}

// visitFunc receives one pair. The arguments are valid only during the call.
type visitFunc = func(key, value []byte) error

// writeKeyFile uploads the pairs that produce passes to its argument.
func writeKeyFile(ctx context.Context, store objectstore.Store, key string, produce func(visitFunc) error) (File, error) {
	file, blob := File{Key: key}, objectstore.NewBlobWriter(ctx, store, key)
	writeParts := func(parts ...[]byte) error {
		for _, part := range parts {
			file.Checksum = wire.UpdateChecksum(file.Checksum, part)
			if _, err := blob.Write(part); err != nil {
				return err
			}
		}
		return nil
	}
	header := make([]byte, 0, pairHeaderBytes)
	err := writeParts([]byte{keyFileFormatVersion})
	if err == nil {
		err = produce(func(key, value []byte) error {
			return writeParts(wire.AppendUint32(wire.AppendUint32(header, uint32(len(key))), uint32(len(value))), key, value)
		})
	}
	if closeErr := blob.Close(); err == nil {
		err = closeErr
	}
	file.Size = blob.GetSize()
	return file, err
}

// copyBlob streams a blob of size bytes to output, and returns its CRC-32C.
func copyBlob(ctx context.Context, store objectstore.Store, key string, size int64, output io.Writer) (checksum uint32, _ error) {
	buffer := make([]byte, max(0, min(size, downloadChunkBytes)))
	for position := int64(0); position < size; position += downloadChunkBytes {
		chunk := buffer[:min(size-position, downloadChunkBytes)]
		if err := objectstore.ReadBlobRange(ctx, store, key, position, chunk); err != nil {
			return 0, err
		}
		checksum = wire.UpdateChecksum(checksum, chunk)
		if _, err := output.Write(chunk); err != nil {
			return 0, err
		}
	}
	return checksum, nil
}

// retryCorruptRead calls read once more after errcode.Corruption, because a response can be corrupt although the object is intact.
func retryCorruptRead(read func() error) error {
	if err := read(); errcode.GetCode(err) != errcode.Corruption {
		return err
	}
	return read()
}

// downloadContent writes the file to output, which is valid only if the result is nil.
func (f File) downloadContent(ctx context.Context, store objectstore.Store, output io.Writer) error {
	checksum, err := copyBlob(ctx, store, f.Key, f.Size, output)
	if err == nil && checksum != f.Checksum {
		return errcode.Errorf(errcode.Corruption, "key=%s has checksum=%08x, expected %08x", f.Key, checksum, f.Checksum)
	}
	return err
}

// visitPairs passes each key of a downloaded file, and the position and length of its value.
func visitPairs(input io.ReaderAt, size int64, visit func(key []byte, position, length int64) error) error {
	var header [pairHeaderBytes]byte
	if _, err := input.ReadAt(header[:1], 0); err != nil {
		return errcode.Errorf(errcode.Corruption, "key file has no format version: %v", err)
	}
	if err := version.CheckFormat("key file", header[0], keyFileFormatVersion); err != nil {
		return err
	}
	for position := int64(1); position < size; {
		_, err := input.ReadAt(header[:], position)
		reader := wire.NewReader(header[:])
		keyLength, valueLength := int64(reader.ReadUint32()), int64(reader.ReadUint32())
		if position += pairHeaderBytes; err != nil || position+keyLength+valueLength > size {
			return errcode.Errorf(errcode.Corruption, "key file of size=%d has an incomplete pair at position=%d", size, position-pairHeaderBytes)
		}
		key := make([]byte, keyLength)
		if _, err := input.ReadAt(key, position); err != nil {
			return err
		}
		if err := visit(key, position+keyLength, valueLength); err != nil {
			return err
		}
		position += keyLength + valueLength
	}
	return nil
}

// readContent returns the file after verifying its checksum.
func (f File) readContent(ctx context.Context, store objectstore.Store) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, max(0, f.Size)))
	err := retryCorruptRead(func() error {
		buffer.Reset()
		return f.downloadContent(ctx, store, buffer)
	})
	return buffer.Bytes(), err
}

// readPairs holds the file in memory, and visits it after verifying its checksum. visit may retain its arguments.
func (f File) readPairs(ctx context.Context, store objectstore.Store, visit visitFunc) error {
	data, err := f.readContent(ctx, store)
	if err != nil {
		return err
	}
	return visitPairs(bytes.NewReader(data), f.Size, func(key []byte, position, length int64) error {
		return visit(key, data[position:position+length])
	})
}
