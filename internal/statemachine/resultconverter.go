package statemachine

// ResultConverter is a Machine with results that a client of release 49a45f1 would misread.
type ResultConverter interface {
	// ConvertResult returns result, which it must not modify, as that release expects it. It must not access the machine's state.
	ConvertResult(kind Kind, result []byte) []byte
}
