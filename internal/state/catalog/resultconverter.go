package catalog

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// ConvertResult implements statemachine.ResultConverter. Release 49a45f1 reports errcode.QuotaExceeded as an internal error.
func (*machine) ConvertResult(kind statemachine.Kind, result []byte) []byte {
	var decoded reply
	if kind != commandCreateCollection || wire.Unmarshal(result, &decoded) != nil || decoded.ErrorCode != errcode.QuotaExceeded {
		return result
	}
	decoded.ErrorCode = errcode.Overloaded
	return wire.Marshal(&decoded)
}
