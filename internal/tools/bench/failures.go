package bench

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	// Further distinct messages are counted as otherMessages.
	maxMessageCount = 100
	otherMessages   = "other messages"
	maxMessageBytes = 240
	// printedMessageCount limits the table. The JSON report has all messages.
	printedMessageCount = 8
)

// variablePattern matches the numbers, IDs and addresses by which messages of one cause differ.
var variablePattern = regexp.MustCompile(`[\w.:-]*\d[\w.:-]*`)

// messageCounts counts failed requests by their series and error message.
type messageCounts map[string]int64

func (c messageCounts) addFailure(series string, err error) {
	if err == nil {
		return
	}
	message := err.Error()
	message = variablePattern.ReplaceAllString(message[:min(len(message), maxMessageBytes)], "N")
	c.addCount(fmt.Sprintf("%s, %s: %s", series, describeFailure(err), strings.TrimPrefix(message, "status N ")), 1)
}

func (c messageCounts) addCount(message string, count int64) {
	if _, isKnown := c[message]; !isKnown && len(c) >= maxMessageCount {
		message = otherMessages
	}
	c[message] += count
}

// mergeCounts returns the sum of c and other, either of which can be nil.
func (c messageCounts) mergeCounts(other messageCounts) messageCounts {
	merged := messageCounts{}
	maps.Copy(merged, c)
	for message, count := range other {
		merged.addCount(message, count)
	}
	return merged
}

// writeCounts prints the most frequent messages.
func (c messageCounts) writeCounts(text *strings.Builder) {
	messages := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) })
	if len(messages) > 0 {
		text.WriteString("\nfailed\tcause\n")
	}
	for _, message := range messages[:min(len(messages), printedMessageCount)] {
		fmt.Fprintf(text, "%d\t%s\n", c[message], strings.Join(strings.Fields(message), " "))
	}
}
