package statemachine

import "fmt"

// InvariantChecker is a Machine that can compare its whole state with its invariants.
type InvariantChecker interface {
	// CheckInvariants may visit the whole state, so only tests call it after each command. Its errors omit users' names.
	CheckInvariants() error
}

// ChangeChecker is a Machine with invariants that are cheap enough for production.
type ChangeChecker interface {
	// CheckLastChange follows each command, and costs less than that did. A violation stops every replica at the same
	// entry, so no sequence of commands that nodes can propose for any request may cause one. Its errors omit users' names.
	CheckLastChange() error
}

// RequireValidChange must follow each Apply, before the host releases the machine's lock. It panics on a violation, so
// that no read, result or checkpoint has the invalid state.
func RequireValidChange(machine Machine, service ServiceID, command *Command) {
	if checker, isChecker := machine.(ChangeChecker); isChecker {
		if err := checker.CheckLastChange(); err != nil {
			panic(fmt.Sprintf("violated invariant of service=%d after the command of kind=%d at index=%d: %v",
				service, command.Kind, command.Location.Index, err))
		}
	}
}

// CheckInvariants returns nil for a machine that is no InvariantChecker.
func CheckInvariants(machine Machine) error {
	if checker, isChecker := machine.(InvariantChecker); isChecker {
		return checker.CheckInvariants()
	}
	return nil
}
