package stages

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// AppendServerTiming appends the value of a Server-Timing header, in milliseconds with up to three decimals. It rounds total
// up and the stages down, so that their sum stays within it.
func AppendServerTiming(text []byte, total time.Duration, durations Durations) []byte {
	text = appendMilliseconds(append(text, "total;dur="...), total+time.Microsecond-1)
	for stage, duration := range durations {
		text = appendMilliseconds(append(append(append(text, ", "...), Stage(stage).String()...), ";dur="...), duration)
	}
	return text
}

func appendMilliseconds(text []byte, duration time.Duration) []byte {
	return strconv.AppendFloat(text, float64(duration.Microseconds())/1000, 'f', -1, 64)
}

// ParseServerTiming returns the stages in a result of AppendServerTiming. isFound is false if one is missing.
func ParseServerTiming(value string) (durations Durations, isFound bool) {
	foundCount := 0
	for metric := range strings.SplitSeq(value, ", ") {
		name, number, _ := strings.Cut(metric, ";dur=")
		for stage := range Count {
			if name != stage.String() {
				continue
			}
			if milliseconds, err := strconv.ParseFloat(number, 64); err == nil {
				durations[stage] = time.Duration(math.Round(1000*milliseconds)) * time.Microsecond
				foundCount++
			}
		}
	}
	return durations, foundCount == int(Count)
}
