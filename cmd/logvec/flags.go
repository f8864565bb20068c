package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/nerola/logvec/internal/platform/credentials"
)

const alternativesAnnotation, prerequisiteAnnotation = "alternatives", "prerequisite"

// markAlternatives records that the flags alternatives select a cluster in place of the flag name. If the command
// line has name, their environment variables are ignored.
func markAlternatives(flags *pflag.FlagSet, name string, alternatives ...string) {
	if err := flags.SetAnnotation(name, alternativesAnnotation, alternatives); err != nil {
		panic(err) // The flag is not defined.
	}
}

// markPrerequisite records that the flags dependents have an effect only with the list prerequisite. Their environment
// variables are ignored whenever its variable is.
func markPrerequisite(flags *pflag.FlagSet, prerequisite string, dependents ...string) {
	for _, name := range dependents {
		if err := flags.SetAnnotation(name, prerequisiteAnnotation, []string{prerequisite}); err != nil {
			panic(err) // The flag is not defined.
		}
	}
}

// checkPrerequisites follows applyEnvironment.
func checkPrerequisites(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		for _, name := range flag.Annotations[prerequisiteAnnotation] {
			if values, _ := flags.GetStringSlice(name); flag.Changed && len(values) == 0 {
				err = errors.Join(err, fmt.Errorf("--%s or %s needs --%s", flag.Name, credentials.FormatVariableName(flag.Name), name))
			}
		}
	})
	return err
}

// applyEnvironment sets each flag that the command line omits from its environment variable.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	// LOGVEC_VERSION commonly names a release, and must not be parsed as the --version switch.
	ignoredNames := []string{"version"}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			ignoredNames = append(ignoredNames, flag.Annotations[alternativesAnnotation]...)
		}
	})
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := credentials.FormatVariableName(flag.Name)
		lacksPrerequisite := slices.ContainsFunc(flag.Annotations[prerequisiteAnnotation], func(name string) bool {
			return slices.Contains(ignoredNames, name) && !flags.Changed(name)
		})
		if value := os.Getenv(variable); value != "" && !flag.Changed && !slices.Contains(ignoredNames, flag.Name) && !lacksPrerequisite {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
			}
		}
	})
	return err
}

// formatChangedFlags returns the arguments that give a child process the flags that the user has set.
func formatChangedFlags(flags *pflag.FlagSet) (arguments []string) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments
}

// rejectNegativeFlags checks every integer and duration in flags.
func rejectNegativeFlags(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); (kind == "int" || kind == "duration") && strings.HasPrefix(flag.Value.String(), "-") {
			err = errors.Join(err, fmt.Errorf("--%s=%s is negative", flag.Name, flag.Value))
		}
	})
	return err
}

// byteSize is a flag value such as 1048576, 512MiB or 2GiB.
type byteSize int64

var byteUnits = []struct {
	suffix string
	bytes  int64
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"", 1}}

func addSizeFlag(flags *pflag.FlagSet, destination *int64, name, usage string) {
	flags.Var((*byteSize)(destination), name, usage)
}

func (s *byteSize) Set(text string) error {
	for _, unit := range byteUnits {
		if digits, hasSuffix := strings.CutSuffix(text, unit.suffix); hasSuffix {
			if count, err := strconv.ParseInt(digits, 10, 64); err == nil && count >= 0 && count <= math.MaxInt64/unit.bytes {
				*s = byteSize(count * unit.bytes)
				return nil
			}
		}
	}
	return errors.New("expected a non-negative integer, optionally followed by KiB, MiB, GiB or TiB")
}

func (s *byteSize) String() string {
	for _, unit := range byteUnits {
		if *s != 0 && int64(*s)%unit.bytes == 0 {
			return strconv.FormatInt(int64(*s)/unit.bytes, 10) + unit.suffix
		}
	}
	return "0"
}

func (s *byteSize) Type() string { return "bytes" }
