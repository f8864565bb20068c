package bench

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"

	"github.com/go-faster/jx"
	"github.com/valyala/fasthttp"

	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/platform/wire"
)

// distanceTolerance allows for the order of float32 summation.
const distanceTolerance = 1e-4

var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBody() *[]byte {
	body, _ := bodyPool.Get().(*[]byte)
	return body
}

// appendArray appends prefix and then a JSON array of count elements.
func appendArray(destination []byte, prefix string, count int, appendElement func([]byte, int) []byte) []byte {
	destination = append(append(destination, prefix...), '[')
	for index := range count {
		if index > 0 {
			destination = append(destination, ',')
		}
		destination = appendElement(destination, index)
	}
	return append(destination, ']')
}

func (r *runner) appendWriteBody(body []byte, model *collectionModel, kind writeKind, records []keyVersion) []byte {
	getKey := func(index int) int { return model.getKey(records[index].slotIndex) }
	getHash := func(index int) uint64 {
		return r.content.hashRecord(model.Index, getKey(index), records[index].version)
	}
	body = appendArray(body, `{"ids":`, len(records), func(body []byte, index int) []byte { return appendRecordID(body, getKey(index)) })
	if kind != writeDelete {
		var vector embedding
		body = appendArray(body, `,"embeddings":`, len(records), func(body []byte, index int) []byte {
			r.content.fillRecordVector(&vector, recordVersion{model.Index, getKey(index), records[index].version})
			return append(base64.StdEncoding.AppendEncode(append(body, '"'), wire.CastToBytes(vector[:])), '"')
		})
		body = appendArray(body, `,"documents":`, len(records), func(body []byte, index int) []byte {
			return append(append(append(body, '"'), r.content.getDocument(getHash(index))...), '"')
		})
		body = appendArray(body, `,"metadatas":`, len(records), func(body []byte, index int) []byte {
			return appendMetadata(body, model.getUser(getKey(index)), records[index].version, getHash(index))
		})
	}
	return append(body, '}')
}

// sendWrite sends one write and returns the endpoint that it used. The caller records the outcome.
func (r *runner) sendWrite(model *collectionModel, kind writeKind, records []keyVersion) (endpointIndex int, _ *stages.Durations, _ error) {
	body, response := acquireBody(), fasthttp.AcquireResponse()
	defer bodyPool.Put(body)
	defer fasthttp.ReleaseResponse(response)
	*body = r.appendWriteBody((*body)[:0], model, kind, records)
	request := apiRequest{path: model.Path + "/" + string(kind), key: r.data.TenantKeys[model.Tenant], body: *body, isTraced: true, endpointIndex: -1}
	err := r.client.sendRequest(&request, response)
	return request.endpointIndex, request.stageDurations, err
}

const noUser = -1

// searchRequest is one query.
type searchRequest struct {
	model  *collectionModel
	vector embedding
	// user is the filter's operand, or noUser.
	user            int
	filter          contentFilter
	avoidedEndpoint int
}

// returnedRecord is one row of an answer.
type returnedRecord struct {
	key      int
	version  uint32
	distance float64
	document []byte
}

type searchAnswer struct {
	records []returnedRecord
	// cacheTier is the server's x-logvec-cache header.
	cacheTier      string
	stageDurations *stages.Durations
	startSequence  uint32
	isFirstTouch   bool
}

// sendSearch runs a query and reports an impossible answer as a violation. An error is a failed request.
func (r *runner) sendSearch(search *searchRequest) (searchAnswer, error) {
	body, response := acquireBody(), fasthttp.AcquireResponse()
	defer bodyPool.Put(body)
	defer fasthttp.ReleaseResponse(response)
	// The official Python client widens float32 values, which prints up to 17 digits.
	*body = appendArray((*body)[:0], `{"query_embeddings":[`, dimension, func(body []byte, index int) []byte {
		return strconv.AppendFloat(body, float64(search.vector[index]), 'g', -1, 64)
	})
	*body = strconv.AppendInt(append(*body, `],"include":["documents","metadatas","distances"],"n_results":`...), int64(r.options.ResultCount), 10)
	*body = append(search.appendWhere(*body), '}')

	model := search.model
	var answer searchAnswer
	answer.startSequence, answer.isFirstTouch = model.startRead()
	request := apiRequest{
		path: model.Path + "/query", key: r.data.TenantKeys[model.Tenant], body: *body,
		isRepeatable: true, isRead: true, isTraced: true, endpointIndex: search.avoidedEndpoint,
	}
	err := r.client.sendRequest(&request, response)
	if err != nil {
		return answer, err
	}
	answer.cacheTier, answer.stageDurations = string(response.Header.Peek("X-Logvec-Cache")), request.stageDurations
	if answer.records, err = parseRecords(response.Body(), r.options.ResultCount); err == nil {
		err = errors.Join(r.checkRecords(model, answer.records, answer.startSequence), r.checkRanking(search, answer.records))
	}
	r.reportViolation(model, err)
	return answer, nil
}

func (r *runner) checkRecords(model *collectionModel, records []returnedRecord, startSequence uint32) error {
	for _, record := range records {
		if err := model.checkVersion(record.key, record.version, startSequence); err != nil {
			return err
		}
		if !bytes.Equal(record.document, r.content.getDocument(r.content.hashRecord(model.Index, record.key, record.version))) {
			return fmt.Errorf("key=%d version=%d has another record's document", record.key, record.version)
		}
	}
	return nil
}

func (r *runner) checkRanking(search *searchRequest, records []returnedRecord) error {
	for index, record := range records {
		if !search.matchesRecord(record.key, r.content.hashRecord(search.model.Index, record.key, record.version)) {
			return fmt.Errorf("key=%d does not match the filter on user=%d and %+v", record.key, search.user, search.filter)
		}
		for _, earlier := range records[:index] {
			if earlier.key == record.key || earlier.distance > record.distance {
				return fmt.Errorf("result %d, key=%d, is a duplicate or out of order", index, record.key)
			}
		}
	}
	if len(records) == 0 {
		return nil
	}
	// Regenerating a vector is the most expensive check, so each answer has one of its distances checked.
	var vector embedding
	sampled := records[math.Float32bits(search.vector[0])%uint32(len(records))]
	r.content.fillRecordVector(&vector, recordVersion{search.model.Index, sampled.key, sampled.version})
	if expected := computeDistance(&vector, &search.vector); math.Abs(expected-sampled.distance) > distanceTolerance {
		return fmt.Errorf("key=%d has distance=%g, expected %g", sampled.key, sampled.distance, expected)
	}
	return nil
}

// parseRecords decodes the answer to a get, or to a query with one vector. Documents alias body.
func parseRecords(body []byte, expectedCount int) ([]returnedRecord, error) {
	records := make([]returnedRecord, 0, expectedCount)
	decoder := jx.GetDecoder()
	defer jx.PutDecoder(decoder)
	decoder.ResetBytes(body)
	err := decoder.ObjBytes(func(decoder *jx.Decoder, column []byte) error {
		parseValue := columnParsers[string(column)]
		if parseValue == nil || decoder.Next() == jx.Null {
			return decoder.Skip()
		}
		rowIndex := 0
		var parseElement func(*jx.Decoder) error
		parseElement = func(decoder *jx.Decoder) error {
			if decoder.Next() == jx.Array {
				return decoder.Arr(parseElement)
			}
			if rowIndex++; rowIndex > len(records) {
				records = append(records, returnedRecord{key: -1})
			}
			return parseValue(decoder, &records[rowIndex-1])
		}
		return parseElement(decoder)
	})
	if err == nil && len(records) > expectedCount {
		err = fmt.Errorf("%d records, expected at most %d", len(records), expectedCount)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed answer: %w", err)
	}
	return records, nil
}

var columnParsers = map[string]func(*jx.Decoder, *returnedRecord) error{
	"ids": func(decoder *jx.Decoder, record *returnedRecord) error {
		id, err := decoder.StrBytes()
		if err == nil {
			record.key, err = strconv.Atoi(string(bytes.TrimPrefix(id, []byte(recordIDPrefix))))
		}
		return err
	},
	"distances": func(decoder *jx.Decoder, record *returnedRecord) (err error) {
		record.distance, err = decoder.Float64()
		return err
	},
	"documents": func(decoder *jx.Decoder, record *returnedRecord) (err error) {
		record.document, err = decoder.StrBytes()
		return err
	},
	"metadatas": func(decoder *jx.Decoder, record *returnedRecord) error {
		return decoder.ObjBytes(func(decoder *jx.Decoder, key []byte) (err error) {
			if string(key) != "version" {
				return decoder.Skip()
			}
			record.version, err = decoder.UInt32()
			return err
		})
	},
}
