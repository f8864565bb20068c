package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

const (
	groupSize        = 4   // IDs in one group
	blockSize        = 100 // IDs in one block
	metadataKeyCount = 3
	resultCount      = 10 // n_results of every query
	removeKey        = -1 // a value of Row.Metadata that is sent as null

	statusNoResponse = 0  // the connection broke, or the client timed out
	statusNotSent    = -1 // the connection was never established
)

// Header is the first line of a history file. Every further line is an Operation.
type Header struct {
	StartUnixNanos int64             `json:"start_unix_nanos"`
	Dimension      int               `json:"dimension"`
	Spaces         map[string]string `json:"spaces"`
	RecycleAge     time.Duration     `json:"recycle_age"`
}

// Row is a record as sent or as returned. Vector, Document and Metadata hold the ID of the
// operation that wrote the field, or 0 if the field is absent.
type Row struct {
	Key           int                     `json:"key,omitempty"`
	Index         int                     `json:"index"`
	Vector        int64                   `json:"vector,omitempty"`
	Document      int64                   `json:"document,omitempty"`
	Metadata      [metadataKeyCount]int64 `json:"metadata,omitzero"`
	Label         int64                   `json:"label,omitempty"`
	Counter       int64                   `json:"counter,omitempty"`
	RecordVersion int64                   `json:"record_version,omitempty"`
	Distance      float64                 `json:"distance,omitempty"`
}

// Operation is one request and its response. Times are nanoseconds of one monotonic clock.
type Operation struct {
	ID         int64  `json:"id"`
	Collection string `json:"collection"`
	Workload   string `json:"workload"`
	Key        int    `json:"key"` // number of the group, block or name
	Kind       string `json:"kind"`
	Endpoint   int    `json:"endpoint"`
	Start      int64  `json:"start"`
	End        int64  `json:"end"`
	Status     int    `json:"status"`
	// CloseTime, if not 0, is when the close of a request without a response has reached its node's machine.
	CloseTime int64  `json:"close_time,omitempty"`
	Error     string `json:"error,omitempty"`
	Malformed string `json:"malformed,omitempty"`
	IsKeyed   bool   `json:"is_keyed,omitempty"`
	IsAudit   bool   `json:"is_audit,omitempty"`

	Sent       []Row `json:"sent,omitempty"`
	Label      int64 `json:"label,omitempty"`      // filter value; 0 selects the whole group
	Generation int64 `json:"generation,omitempty"` // ID of the operation that created the addressed collection
	Query      *Row  `json:"query,omitempty"`      // Vector and Index determine the query vector

	Limit int `json:"limit,omitempty"` // limit of a delete by filter, or the tenant's max_collections
	// IfVersions has the required Row.RecordVersion by Row.Index, or 0 for a record that must be absent.
	IfVersions map[int]int64 `json:"if_versions,omitempty"`
	// SnapshotStart is the start of the read whose token a transaction has.
	SnapshotStart int64 `json:"snapshot_start,omitempty"`
	// ExpectedStatus is the only status, apart from transient errors, that a key request may get.
	ExpectedStatus int `json:"expected_status,omitempty"`
	// Violation is the kind of violation that Malformed describes, if an online check has found it.
	Violation string `json:"violation,omitempty"`
	BodyBytes int    `json:"body_bytes,omitempty"`
	// Recall is the recall of a lane query plus 1, or 0 if it was not computed.
	Recall  float64 `json:"recall,omitempty"`
	token   string
	headers map[string]string
	timeout time.Duration

	Returned []Row       `json:"returned,omitempty"`
	Versions []int64     `json:"versions,omitempty"` // distinct writers of a block read or name read
	RowCount int         `json:"row_count,omitempty"`
	Counts   map[int]int `json:"counts,omitempty"` // row counts by label or block
	// RepeatedKeys has the blocks in which a page of a scan began with the last ID of the previous page.
	RepeatedKeys []int `json:"repeated_keys,omitempty"`
}

func (o *Operation) isWrite() bool {
	switch o.Kind {
	case "get", "query", "count", "lookup", "lookup_id", "list", "list_bin", "list_databases", "usage", "page", "scan",
		"get_versions", "get_ordered", "count_groups", "search", "changes",
		"use_key", "use_revoked_key", "use_foreign_key", "use_foreign_id", "use_rate_quota":
		return false
	}
	return true
}

func (o *Operation) isSuccess() bool { return o.Status/100 == 2 }

func (o *Operation) isRefused() bool {
	return o.Status == statusNotSent || o.Status == 503 || o.Status/100 == 4
}

func (o *Operation) isIndeterminate() bool { return !o.isSuccess() && !o.isRefused() }

// getOrderTime returns a time such that the indeterminate write o cannot follow a write to the same data that begins later.
func (o *Operation) getOrderTime() int64 {
	switch {
	case o.Status == 504:
		return o.End
	case o.CloseTime != 0:
		return o.CloseTime
	}
	return math.MaxInt64
}

func (o *Operation) isTransientError() bool {
	return slices.Contains([]int{statusNotSent, statusNoResponse, 429, 503, 504}, o.Status)
}

func (o *Operation) isCanceled() bool { return o.IsKeyed && o.Status == 409 }

// isStateRejection reports whether the status of o states a fact that the model must confirm.
func (o *Operation) isStateRejection() bool {
	return o.Workload == "name" && (o.Status == 404 || o.Status == 409) || o.IfVersions != nil && o.Status == 409 && !o.IsKeyed
}

func (o *Operation) setViolation(kind, format string, arguments ...any) {
	o.Violation, o.Malformed = kind, fmt.Sprintf(format, arguments...)
}

func (o *Operation) getVersion() int64 {
	if len(o.Versions) == 0 {
		return 0
	}
	return o.Versions[0]
}

// generateVector is a pure function, so the checker can recompute every stored vector.
func generateVector(version int64, index, dimension int) []float32 {
	random := rand.NewPCG(uint64(version)*0x9e3779b97f4a7c15, uint64(index+1)*0xbf58476d1ce4e5b9)
	vector := make([]float32, dimension)
	for i := range vector {
		vector[i] = float32(int32(random.Uint64()>>32)) / (1 << 31)
	}
	return vector
}

func computeDistance(space string, left, right []float32) float64 {
	var product, leftNorm, rightNorm float64
	for i := range left {
		a, b := float64(left[i]), float64(right[i])
		product, leftNorm, rightNorm = product+a*b, leftNorm+a*a, rightNorm+b*b
	}
	switch space {
	case "cosine":
		return 1 - product/math.Sqrt(leftNorm*rightNorm)
	case "ip":
		return 1 - product
	}
	return leftNorm + rightNorm - 2*product
}

func readHistory(path string) (header Header, operations []*Operation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return header, nil, err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(file)
	if err := decoder.Decode(&header); err != nil {
		return header, nil, err
	}
	for {
		operation := new(Operation)
		if err := decoder.Decode(operation); errors.Is(err, io.EOF) {
			return header, operations, nil
		} else if err != nil {
			return header, nil, err
		}
		operations = append(operations, operation)
	}
}
