package fusion

import (
	"math"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
)

// evaluateExpression returns the score of current. stack is an empty buffer.
func evaluateExpression(expression []plan.Instruction, current *candidate, stack []float64, meter *overload.Meter) (float64, error) {
	const instructionCost, metadataByteCost = 10 * time.Nanosecond, time.Nanosecond
	values := current.values
	for index := range expression {
		switch instruction, top := &expression[index], len(stack)-1; {
		case instruction.Operator >= plan.OperatorAdd:
			stack[top-1] = applyBinaryOperator(instruction.Operator, stack[top-1], stack[top])
			stack = stack[:top]
		case instruction.Operator >= plan.OperatorAbs:
			stack[top] = unaryFunctions[instruction.Operator](stack[top])
		case instruction.Operator == plan.OperatorRetriever:
			stack, values = append(stack, values[0]), values[1:]
		case instruction.Operator == plan.OperatorMetadata:
			if err := meter.Charge(time.Duration(len(current.Metadata)) * metadataByteCost); err != nil {
				return 0, err
			}
			stack = append(stack, convertToNumber(current.Metadata.FindValue(instruction.MetadataKey), instruction.Constant))
		default:
			stack = append(stack, instruction.Constant)
		}
	}
	return stack[0], meter.Charge(time.Duration(len(expression)) * instructionCost)
}

var unaryFunctions = [...]func(float64) float64{plan.OperatorAbs: math.Abs, plan.OperatorExp: math.Exp, plan.OperatorLog: math.Log}

func convertToNumber(value record.Value, fallback float64) float64 {
	if value.IsNumber() {
		return value.GetNumber()
	}
	return fallback
}

func applyBinaryOperator(operator plan.Operator, left, right float64) float64 {
	switch operator {
	case plan.OperatorAdd:
		return left + right
	case plan.OperatorSubtract:
		return left - right
	case plan.OperatorMultiply:
		return left * right
	case plan.OperatorDivide:
		return left / right
	}
	// The minimum and the maximum disregard a NaN.
	if math.IsNaN(left) || operator == plan.OperatorMin && right < left || operator == plan.OperatorMax && right > left {
		return right
	}
	return left
}
