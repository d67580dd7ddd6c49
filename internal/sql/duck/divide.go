package duck

// This file gives every database PostgreSQL's division. Written in SQL it is several times as slow, to plan and to run.

/*
void tidemarkQuotient(void *info, void *input, void *output);
void tidemarkFormula(void *info, void *input, void *output);
void tidemarkFormulaAsDouble(void *info, void *input, void *output);
void tidemarkFormulaAsKey(void *info, void *input, void *output);
void tidemarkFormulaAsText(void *info, void *input, void *output);
void tidemarkFormulaInParts(void *info, void *input, void *output);
void tidemarkDeviation(void *info, void *input, void *output);
void tidemarkDeviationAsDouble(void *info, void *input, void *output);
*/
import "C"

import (
	"errors"
	"fmt"
	"strconv"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"

	"github.com/tidemark/tidemark/internal/sql/division"
)

// FunctionPrefix begins the name of each function that DuckDB itself lacks.
const FunctionPrefix = "tidemark_"

// These functions take some DECIMALs, or signed integers of 16 bits or more, and then two INTEGERs, which are options.
const (
	// Quotient takes two, and a [division.Cut]'s Least and Digits. It gives [division.Divider.Divide] as a DECIMAL of [division.Places].
	Quotient = FunctionPrefix + "quotient"
	// Formula has its options first, which are a Cut's Places and Digits. It then takes [division.Steps] as an integer, and their operands, which may be text.
	// It gives [division.Divider.Evaluate] with no point, as a DECIMAL(38, 0).
	Formula = FunctionPrefix + "formula"
	// FormulaAsDouble takes the same, and uses neither option.
	FormulaAsDouble = FunctionPrefix + "formula_as_double"
	// FormulaAsKey does too, and gives [division.Divider.AppendKey] as text.
	FormulaAsKey = FunctionPrefix + "formula_as_key"
	// FormulaAsText does too, and gives [division.Divider.AppendText].
	FormulaAsText = FunctionPrefix + "formula_as_text"
	// FormulaInParts does too, and gives [division.Divider.Split] as a struct of HUGEINTs, with the [PartNames].
	FormulaInParts = FunctionPrefix + "formula_in_parts"
	// Deviation and DeviationAsDouble take the fields of a [division.Spread], with 1 for true.
	Deviation         = FunctionPrefix + "deviation"
	DeviationAsDouble = FunctionPrefix + "deviation_as_double"
)

// PartNames are those of [division.Parts].
var PartNames = []string{"whole", "high", "low", "places"}

const options = 2

var errArguments = errors.New("a division's arguments are of other types, or out of range")

func addDivision(db c.Database) error {
	var conn c.Connection
	if c.Connect(db, &conn) == c.StateError {
		return errors.New("DuckDB takes no connection")
	}
	defer c.Disconnect(&conn)
	decimal := func(scale uint8) c.LogicalType { return c.CreateDecimalType(division.MostDigits, scale) }
	part := c.CreateLogicalType(c.TypeHugeInt)
	defer c.DestroyLogicalType(&part)
	return errors.Join(
		addFunction(conn, Quotient, 2, decimal(division.Places), C.tidemarkQuotient),
		addFunction(conn, Formula, 0, decimal(0), C.tidemarkFormula),
		addFunction(conn, FormulaAsDouble, 0, c.CreateLogicalType(c.TypeDouble), C.tidemarkFormulaAsDouble),
		addFunction(conn, FormulaAsKey, 0, c.CreateLogicalType(c.TypeVarchar), C.tidemarkFormulaAsKey),
		addFunction(conn, FormulaAsText, 0, c.CreateLogicalType(c.TypeVarchar), C.tidemarkFormulaAsText),
		addFunction(conn, FormulaInParts, 0, c.CreateStructType([]c.LogicalType{part, part, part, part}, PartNames), C.tidemarkFormulaInParts),
		addFunction(conn, Deviation, 5, decimal(division.Places), C.tidemarkDeviation),
		addFunction(conn, DeviationAsDouble, 5, c.CreateLogicalType(c.TypeDouble), C.tidemarkDeviationAsDouble))
}

// addFunction frees the type of the result. A function with no operands before its options takes any number after them.
func addFunction(conn c.Connection, name string, operands int, result c.LogicalType, callback unsafe.Pointer) error {
	f, operand, option := c.CreateScalarFunction(), c.CreateLogicalType(c.TypeAny), c.CreateLogicalType(c.TypeInteger)
	defer c.DestroyScalarFunction(&f)
	defer c.DestroyLogicalType(&operand)
	defer c.DestroyLogicalType(&option)
	defer c.DestroyLogicalType(&result)
	c.ScalarFunctionSetName(f, name)
	for range operands {
		c.ScalarFunctionAddParameter(f, operand)
	}
	for range options {
		c.ScalarFunctionAddParameter(f, option)
	}
	if operands == 0 {
		c.ScalarFunctionSetVarargs(f, operand)
	}
	c.ScalarFunctionSetReturnType(f, result)
	c.ScalarFunctionSetFunction(f, callback)
	if c.RegisterScalarFunction(conn, f) == c.StateError {
		return fmt.Errorf("DuckDB does not take the function %s", name)
	}
	return nil
}

//export tidemarkQuotient
func tidemarkQuotient(info, input, output unsafe.Pointer) {
	eachRow(info, input, output, 2, func(d *division.Divider, row []division.Number) ([2]uint64, error) {
		return asDecimal(d.Divide(row[0], row[1], division.Cut{Least: int(row[2].Low), Places: division.Places, Digits: int(row[3].Low)}))
	})
}

//export tidemarkFormula
func tidemarkFormula(info, input, output unsafe.Pointer) {
	var f formula
	eachRow(info, input, output, 0, func(d *division.Divider, row []division.Number) ([2]uint64, error) {
		steps, operands := f.of(row)
		return asDecimal(d.Evaluate(steps, operands, division.Cut{Places: int(row[0].Low), Digits: int(row[1].Low)}))
	})
}

//export tidemarkFormulaAsDouble
func tidemarkFormulaAsDouble(info, input, output unsafe.Pointer) {
	var f formula
	eachRow(info, input, output, 0, func(d *division.Divider, row []division.Number) (float64, error) {
		return d.EvaluateAsDouble(f.of(row))
	})
}

//export tidemarkFormulaAsKey
func tidemarkFormulaAsKey(info, input, output unsafe.Pointer) {
	eachText(info, input, output, (*division.Divider).AppendKey)
}

//export tidemarkFormulaAsText
func tidemarkFormulaAsText(info, input, output unsafe.Pointer) {
	eachText(info, input, output, (*division.Divider).AppendText)
}

func eachText(info, input, output unsafe.Pointer, add func(*division.Divider, []byte, division.Steps, []division.Number) ([]byte, error)) {
	var f formula
	var key []byte
	out := c.Vector{Ptr: output}
	fill(info, input, 0, []c.Vector{out}, func(d *division.Divider, row []division.Number, at int) (err error) {
		steps, operands := f.of(row)
		key, err = add(d, key[:0], steps, operands)
		c.UnsafeVectorAssignStringElementLen(out, c.IdxT(at), key) // It only spares the check for UTF-8.
		return err
	})
}

//export tidemarkFormulaInParts
func tidemarkFormulaInParts(info, input, output unsafe.Pointer) {
	var f formula
	var fields [len(division.Parts{})][][2]uint64
	outs := []c.Vector{{Ptr: output}}
	for i := range fields {
		outs = append(outs, c.StructVectorGetChild(outs[0], c.IdxT(i)))
		fields[i] = dataOf[[2]uint64](outs[i+1], input)
	}
	fill(info, input, 0, outs, func(d *division.Divider, row []division.Number, at int) error {
		parts, err := d.Split(f.of(row))
		for i, part := range parts {
			fields[i][at] = [2]uint64{part.Low, part.High}
		}
		return err
	})
}

// formula keeps its steps from one row to the next.
type formula struct {
	number uint64
	steps  division.Steps
}

func (f *formula) of(row []division.Number) (_ division.Steps, operands []division.Number) {
	if len(row) < 3 {
		return "", nil
	}
	if row[2].Low != f.number {
		f.number, f.steps = row[2].Low, division.Steps(strconv.FormatUint(row[2].Low, 10))
	}
	return f.steps, row[3:]
}

//export tidemarkDeviation
func tidemarkDeviation(info, input, output unsafe.Pointer) {
	eachRow(info, input, output, 5, func(d *division.Divider, row []division.Number) ([2]uint64, error) {
		return asDecimal(d.Deviation(spreadOf(row)))
	})
}

//export tidemarkDeviationAsDouble
func tidemarkDeviationAsDouble(info, input, output unsafe.Pointer) {
	eachRow(info, input, output, 5, func(d *division.Divider, row []division.Number) (float64, error) {
		return d.DeviationAsDouble(spreadOf(row))
	})
}

func spreadOf(row []division.Number) division.Spread {
	return division.Spread{Count: row[0], Sum: row[1], Freedom: row[2], High: row[3], Low: row[4], Least: int(row[5].Low), Root: row[6].Low == 1}
}

func asDecimal(n division.Number, err error) ([2]uint64, error) { return [2]uint64{n.Low, n.High}, err }

func dataOf[T any](vector c.Vector, input unsafe.Pointer) []T {
	return unsafe.Slice((*T)(c.VectorGetData(vector)), c.DataChunkGetSize(c.DataChunk{Ptr: input}))
}

func eachRow[T [2]uint64 | float64](info, input, output unsafe.Pointer, operands int, compute func(*division.Divider, []division.Number) (T, error)) {
	out := c.Vector{Ptr: output}
	results := dataOf[T](out, input)
	fill(info, input, operands, []c.Vector{out}, func(d *division.Divider, row []division.Number, at int) (err error) {
		results[at], err = compute(d, row)
		return err
	})
}

// fill has each row's result written, or makes it NULL in all of outs if any argument is. DuckDB has made each vector flat.
func fill(info, input unsafe.Pointer, operands int, outs []c.Vector, write func(d *division.Divider, row []division.Number, at int) error) {
	chunk := c.DataChunk{Ptr: input}
	arguments := make([]numbers, c.DataChunkGetColumnCount(chunk))
	for i := range arguments {
		arguments[i] = numbersOf(c.DataChunkGetVector(chunk, c.IdxT(i)))
	}
	size, row := int(c.DataChunkGetSize(chunk)), make([]division.Number, len(arguments))
	masks := make([][]uint64, len(outs))
	for i, out := range outs {
		c.VectorEnsureValidityWritable(out)
		masks[i] = unsafe.Slice((*uint64)(c.VectorGetValidity(out)), (size+63)/64)
	}
	var d division.Divider
	for at := range size {
		isNull, err := readRow(row, arguments, operands, at)
		if isNull {
			for _, valid := range masks {
				valid[at/64] &^= 1 << (at % 64)
			}
		} else if err == nil {
			err = write(&d, row, at)
		}
		if err != nil {
			c.ScalarFunctionSetError(c.FunctionInfo{Ptr: info}, err.Error())
			return
		}
	}
}

// readRow checks all that it reads, since users can call these functions too.
func readRow(row []division.Number, arguments []numbers, operands, at int) (isNull bool, _ error) {
	for i := range arguments {
		v := &arguments[i]
		if v.validity != nil && !c.ValidityMaskValueIsValid(v.validity, c.IdxT(at)) {
			return true, nil
		}
		var ok bool
		if row[i], ok = v.read(at); !ok || operands > 0 && row[i].Text != nil || operands <= i && i < operands+options && row[i].Low > division.MostDigits {
			return false, errArguments
		}
	}
	return false, nil
}

// numbers is a flat vector.
type numbers struct {
	data, validity unsafe.Pointer
	stored         c.Type
	scale          int
	// text is that of the row that was last read.
	text string
}

func numbersOf(vector c.Vector) numbers {
	kind := c.VectorGetColumnType(vector)
	defer c.DestroyLogicalType(&kind)
	v := numbers{data: c.VectorGetData(vector), validity: c.VectorGetValidity(vector), stored: c.GetTypeId(kind)}
	if v.stored == c.TypeDecimal {
		v.stored, v.scale = c.DecimalInternalType(kind), int(c.DecimalScale(kind))
	}
	return v
}

func (v *numbers) read(at int) (_ division.Number, ok bool) {
	switch v.stored {
	case c.TypeSmallInt:
		return widened(int64(*(*int16)(unsafe.Add(v.data, 2*at))), v.scale), true
	case c.TypeInteger:
		return widened(int64(*(*int32)(unsafe.Add(v.data, 4*at))), v.scale), true
	case c.TypeBigInt:
		return widened(*(*int64)(unsafe.Add(v.data, 8*at)), v.scale), true
	case c.TypeVarchar:
		v.text = c.StringTData((*c.StringT)(unsafe.Add(v.data, 16*at)))
		return division.Number{Text: &v.text}, true
	case c.TypeHugeInt:
		words := (*[2]uint64)(unsafe.Add(v.data, 16*at))
		return division.Number{High: words[1], Low: words[0], Scale: v.scale}, true
	}
	return division.Number{}, false
}

func widened(n int64, scale int) division.Number {
	return division.Number{High: uint64(n >> 63), Low: uint64(n), Scale: scale}
}
