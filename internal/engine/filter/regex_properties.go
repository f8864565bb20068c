package filter

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"unicode"
)

// scriptCodes maps the short names of scripts in Unicode's PropertyValueAliases.txt to their long names.
var scriptCodes = map[string]string{
	"adlm": "Adlam", "aghb": "Caucasian_Albanian", "arab": "Arabic", "armi": "Imperial_Aramaic", "armn": "Armenian",
	"avst": "Avestan", "bali": "Balinese", "bamu": "Bamum", "bass": "Bassa_Vah", "batk": "Batak", "beng": "Bengali",
	"bhks": "Bhaiksuki", "bopo": "Bopomofo", "brah": "Brahmi", "brai": "Braille", "bugi": "Buginese", "buhd": "Buhid",
	"cakm": "Chakma", "cans": "Canadian_Aboriginal", "cari": "Carian", "cher": "Cherokee", "chrs": "Chorasmian", "copt": "Coptic",
	"cpmn": "Cypro_Minoan", "cprt": "Cypriot", "cyrl": "Cyrillic", "deva": "Devanagari", "diak": "Dives_Akuru", "dogr": "Dogra",
	"dsrt": "Deseret", "dupl": "Duployan", "egyp": "Egyptian_Hieroglyphs", "elba": "Elbasan", "elym": "Elymaic", "ethi": "Ethiopic",
	"gara": "Garay", "geor": "Georgian", "glag": "Glagolitic", "gong": "Gunjala_Gondi", "gonm": "Masaram_Gondi", "goth": "Gothic",
	"gran": "Grantha", "grek": "Greek", "gujr": "Gujarati", "gukh": "Gurung_Khema", "guru": "Gurmukhi", "hang": "Hangul",
	"hani": "Han", "hano": "Hanunoo", "hatr": "Hatran", "hebr": "Hebrew", "hira": "Hiragana", "hluw": "Anatolian_Hieroglyphs",
	"hmng": "Pahawh_Hmong", "hmnp": "Nyiakeng_Puachue_Hmong", "hrkt": "Katakana_Or_Hiragana", "hung": "Old_Hungarian",
	"ital": "Old_Italic", "java": "Javanese", "kali": "Kayah_Li", "kana": "Katakana", "khar": "Kharoshthi", "khmr": "Khmer",
	"khoj": "Khojki", "kits": "Khitan_Small_Script", "knda": "Kannada", "krai": "Kirat_Rai", "kthi": "Kaithi", "lana": "Tai_Tham",
	"laoo": "Lao", "latn": "Latin", "lepc": "Lepcha", "limb": "Limbu", "lina": "Linear_A", "linb": "Linear_B", "lyci": "Lycian",
	"lydi": "Lydian", "mahj": "Mahajani", "maka": "Makasar", "mand": "Mandaic", "mani": "Manichaean", "marc": "Marchen",
	"medf": "Medefaidrin", "mend": "Mende_Kikakui", "merc": "Meroitic_Cursive", "mero": "Meroitic_Hieroglyphs", "mlym": "Malayalam",
	"mong": "Mongolian", "mroo": "Mro", "mtei": "Meetei_Mayek", "mult": "Multani", "mymr": "Myanmar", "nagm": "Nag_Mundari",
	"nand": "Nandinagari", "narb": "Old_North_Arabian", "nbat": "Nabataean", "nkoo": "Nko", "nshu": "Nushu", "ogam": "Ogham",
	"olck": "Ol_Chiki", "onao": "Ol_Onal", "orkh": "Old_Turkic", "orya": "Oriya", "osge": "Osage", "osma": "Osmanya",
	"ougr": "Old_Uyghur", "palm": "Palmyrene", "pauc": "Pau_Cin_Hau", "perm": "Old_Permic", "phag": "Phags_Pa",
	"phli": "Inscriptional_Pahlavi", "phlp": "Psalter_Pahlavi", "phnx": "Phoenician", "plrd": "Miao",
	"prti": "Inscriptional_Parthian", "qaac": "Coptic", "qaai": "Inherited", "rjng": "Rejang", "rohg": "Hanifi_Rohingya",
	"runr": "Runic", "samr": "Samaritan", "sarb": "Old_South_Arabian", "saur": "Saurashtra", "sgnw": "SignWriting", "shaw": "Shavian",
	"shrd": "Sharada", "sidd": "Siddham", "sind": "Khudawadi", "sinh": "Sinhala", "sogd": "Sogdian", "sogo": "Old_Sogdian",
	"sora": "Sora_Sompeng", "soyo": "Soyombo", "sund": "Sundanese", "sunu": "Sunuwar", "sylo": "Syloti_Nagri", "syrc": "Syriac",
	"tagb": "Tagbanwa", "takr": "Takri", "tale": "Tai_Le", "talu": "New_Tai_Lue", "taml": "Tamil", "tang": "Tangut",
	"tavt": "Tai_Viet", "telu": "Telugu", "tfng": "Tifinagh", "tglg": "Tagalog", "thaa": "Thaana", "tibt": "Tibetan",
	"tirh": "Tirhuta", "tnsa": "Tangsa", "todr": "Todhri", "tutg": "Tulu_Tigalari", "ugar": "Ugaritic", "vaii": "Vai",
	"vith": "Vithkuqi", "wara": "Warang_Citi", "wcho": "Wancho", "xpeo": "Old_Persian", "xsux": "Cuneiform", "yezi": "Yezidi",
	"yiii": "Yi", "zanb": "Zanabazar_Square", "zinh": "Inherited", "zyyy": "Common", "zzzz": "Unknown",
}

var propertySeparatorRemover = strings.NewReplacer(" ", "", "_", "", "-", "")

// normalizePropertyName implements the loose matching of Unicode's rule UAX44-LM3.
func normalizePropertyName(name string) string {
	return propertySeparatorRemover.Replace(strings.TrimPrefix(strings.ToLower(name), "is"))
}

// getPropertyNames returns maps from normalized names to those of Go.
var getPropertyNames = sync.OnceValues(func() (categories, scripts map[string]string) {
	categories, scripts = map[string]string{"any": "Any", "assigned": "Assigned", "ascii": "ASCII"}, map[string]string{}
	for name := range unicode.Categories {
		categories[normalizePropertyName(name)] = name
	}
	for alias, name := range unicode.CategoryAliases {
		categories[normalizePropertyName(alias)] = name
	}
	for name := range unicode.Scripts {
		scripts[normalizePropertyName(name)] = name
	}
	for code, name := range scriptCodes {
		scripts[code] = scripts[normalizePropertyName(name)]
	}
	return categories, scripts
})

// rewriteProperty returns the stored form of \p{property}, or of \P{property} if isNegated is set.
func rewriteProperty(property string, isNegated, isInClass bool) (string, error) {
	categories, scripts := getPropertyNames()
	key, value, hasValue := strings.Cut(strings.Replace(property, ":", "=", 1), "=")
	key, isInequality := strings.CutSuffix(key, "!")
	isNegated = isNegated != isInequality
	var name string
	switch key, value = normalizePropertyName(key), normalizePropertyName(value); {
	case !hasValue && !isInequality:
		name = cmp.Or(categories[key], scripts[key])
	case key == "gc" || key == "generalcategory":
		name = categories[value]
	case key == "sc" || key == "script":
		name = scripts[value]
	}
	escape, opening := `\p`, "["
	if isNegated {
		escape, opening = `\P`, "[^"
	}
	switch {
	case name == "":
		return "", fmt.Errorf("the property %.40q is not a general category or a script of Unicode %s", property, unicode.Version)
	case len(name) == 1:
		return escape + name, nil
	case scripts[normalizePropertyName(name)] == "" || name[1:] == strings.ToLower(name[1:]):
		return escape + "{" + name + "}", nil
	// Go's parser does not find a script whose name has several words, so the remaining cases list its ranges.
	case !isInClass:
		return opening + formatRangeTable(unicode.Scripts[name]) + "]", nil
	case isNegated:
		return formatComplementClass(formatRangeTable(unicode.Scripts[name])), nil
	default:
		return formatRangeTable(unicode.Scripts[name]), nil
	}
}

// formatRangeTable returns table as the body of a character class.
func formatRangeTable(table *unicode.RangeTable) string {
	var output strings.Builder
	writeRange := func(first, last, stride uint32) {
		for ; stride > 1 && first < last; first += stride {
			fmt.Fprintf(&output, `\x{%X}`, first)
		}
		fmt.Fprintf(&output, `\x{%X}-\x{%X}`, first, last)
	}
	for _, bounds := range table.R16 {
		writeRange(uint32(bounds.Lo), uint32(bounds.Hi), uint32(bounds.Stride))
	}
	for _, bounds := range table.R32 {
		writeRange(bounds.Lo, bounds.Hi, bounds.Stride)
	}
	return output.String()
}
