package transfer

import (
	"fmt"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// createTimeEncoder returns nil unless leaf has dates or timestamps. They become ISO 8601 strings of one length per
// column, which sort as the times do.
func createTimeEncoder(leaf *parquet.Column) scalarEncoder {
	if leaf.Type().Kind() == parquet.Int96 {
		return createTimeFormatter("2006-01-02T15:04:05.000000000", convertInt96)
	}
	annotation := leaf.Type().LogicalType()
	if annotation == nil {
		return nil
	}
	var layout string
	var convert func(parquet.Value) time.Time
	switch logicalType := annotation.Value.(type) {
	case *format.DateType:
		layout, convert = time.DateOnly, func(value parquet.Value) time.Time { return time.Unix(int64(value.Int32())*24*60*60, 0) }
	case *format.TimestampType:
		switch logicalType.Unit.Value.(type) {
		case *format.MilliSeconds:
			layout, convert = ".000", func(value parquet.Value) time.Time { return time.UnixMilli(value.Int64()) }
		case *format.MicroSeconds:
			layout, convert = ".000000", func(value parquet.Value) time.Time { return time.UnixMicro(value.Int64()) }
		case *format.NanoSeconds:
			layout, convert = ".000000000", func(value parquet.Value) time.Time { return time.Unix(0, value.Int64()) }
		default:
			return nil
		}
		if layout = "2006-01-02T15:04:05" + layout; logicalType.IsAdjustedToUTC {
			layout += "Z"
		}
	default:
		return nil
	}
	return createTimeFormatter(layout, convert)
}

// convertInt96 reads Spark's timestamp: 64 bits of nanoseconds within the day, and then its Julian day. It names no time zone.
func convertInt96(value parquet.Value) time.Time {
	const julianDayOfUnixEpoch = 2_440_588
	words := value.Int96()
	return time.Unix((int64(words[2])-julianDayOfUnixEpoch)*24*60*60, int64(words[1])<<32|int64(words[0]))
}

func createTimeFormatter(layout string, convert func(parquet.Value) time.Time) scalarEncoder {
	return func(destination []byte, value parquet.Value) ([]byte, error) {
		converted := convert(value).UTC()
		if year := converted.Year(); year < 0 || year > 9999 {
			return destination, fmt.Errorf("year=%d is outside the range of 0 to 9999", year)
		}
		return append(converted.AppendFormat(append(destination, '"'), layout), '"'), nil
	}
}
