package statuspage

import (
	"fmt"
	"time"
)

// The formatters take a map and a key, so that they can tell a missing value from zero.
const missingValue = "–"

func formatValue(values map[string]float64, name string, format func(float64) string) string {
	if value, exists := values[name]; exists {
		return format(value)
	}
	return missingValue
}

func formatCount(values map[string]float64, name string) string {
	return formatValue(values, name, func(value float64) string { return fmt.Sprintf("%.0f", value) })
}

func formatPercent(values map[string]float64, name string) string {
	return formatValue(values, name, func(value float64) string { return fmt.Sprintf("%.1f%%", 100*value) })
}

func formatSeconds(values map[string]float64, name string) string {
	return formatValue(values, name, func(seconds float64) string {
		if seconds > 0 && seconds < 1 {
			return fmt.Sprintf("%.3g ms", 1000*seconds)
		}
		return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
	})
}

func formatBytes(values map[string]float64, name string) string {
	return formatValue(values, name, func(value float64) string {
		units := []string{"KiB", "MiB", "GiB", "TiB"}
		for value /= 1024; value >= 1024 && len(units) > 1; units = units[1:] {
			value /= 1024
		}
		return fmt.Sprintf("%.1f %s", value, units[0])
	})
}

// formatShare divides the value of name by the sum of it and the values of otherNames.
func formatShare(values map[string]float64, name string, otherNames ...string) string {
	total := values[name]
	for _, otherName := range otherNames {
		total += values[otherName]
	}
	if total == 0 {
		return missingValue
	}
	return fmt.Sprintf("%.1f%%", 100*values[name]/total)
}
