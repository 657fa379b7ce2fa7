package secrets

import (
	"archive/zip"
	"bytes"
	"encoding/ascii85"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// checkEncoding requires a refusal of the encoded token, and none of its harmless twin.
func checkEncoding(t *testing.T, name string, encode func(string) string) {
	t.Helper()
	for prefix, isSecret := range map[string]bool{"ghp_": true, "run_": false} {
		content := encode("# The settings of the nightly job.\nJOB=" + generateToken(prefix, alphanumerics, 36) + "\nREGION=eu-west-1\n")
		if err := ScanContent([]byte(content)); (err != nil) != isSecret {
			t.Errorf("%s: result is %v, expected a refusal: %t: %.300q", name, err, isSecret, content)
		}
	}
}

func formatOctalDump(text string, groupBytes, width int) (dump string) {
	for index, group := range slices.Collect(slices.Chunk([]byte(text), groupBytes)) {
		if offset := index * groupBytes; offset%16 == 0 {
			dump += fmt.Sprintf("\n%07o", offset)
		}
		value := 0
		for position, character := range group {
			value |= int(character) << (8 * position)
		}
		dump += fmt.Sprintf(" %0*o", width, value)
	}
	return dump
}

func convertFromLatin1(data string) (text string) {
	for _, character := range []byte(data) {
		text += string(rune(character))
	}
	return text
}

func formatLatin1JSON(data string) string {
	return string(require.Value(json.Marshal(map[string]string{"body": convertFromLatin1(data)})))
}

// foldLines is fold(1).
func foldLines(text string, width int) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = wrapLines(line, width, "\n")
	}
	return strings.Join(lines, "\n")
}

// compressFully repeats text, because a short one is stored uncompressed.
func compressFully(text string) string { return compressText(strings.Repeat(text, 3)) }

func TestSecretIsFoundInCommonFormsOfTheListedEncodings(t *testing.T) {
	harmlessZip := createZip("report.txt", "The report has no findings.")
	forms := map[string]func(string) string{
		"short base64 lines": func(text string) string { return wrapLines(encodeBase64(text), 16, "\n") },
		"od":                 func(text string) string { return formatOctalDump(text, 2, 6) },
		"od -b":              func(text string) string { return formatOctalDump(text, 1, 3) },
		"od -to4":            func(text string) string { return formatOctalDump(text, 4, 11) },
		"OpenSSL hex": func(text string) string {
			return wrapLines(wrapLines(hex.EncodeToString([]byte(text)), 2, ":"), 45, "\n    ")
		},
		"C array":            func(text string) string { return "{0x" + wrapLines(hex.EncodeToString([]byte(text)), 2, ",0x") + "}" },
		"gzip in Go escapes": func(text string) string { return "body=" + strconv.Quote(compressFully(text)) },
		"the same in JSON":   func(text string) string { return escapeText(strconv.QuoteToASCII(compressFully(text))) },
		"gzip in Latin-1 in JSON": func(text string) (escaped string) {
			for _, character := range []byte(compressFully(text)) {
				escaped += fmt.Sprintf(`\u%04x`, character)
			}
			return `{"body":"` + escaped + `"}`
		},
		"gzip in unescaped Latin-1 in JSON": func(text string) string { return formatLatin1JSON(compressFully(text)) },
		"zlib in unescaped Latin-1 in JSON": func(text string) string { return formatLatin1JSON(compressWithZlib(text)) },
		"unescaped Latin-1 in JSON in JSON": func(text string) string { return escapeText(formatLatin1JSON(compressFully(text))) },
		"base64 wrapped at 76 and 64":       func(text string) string { return wrapLines(wrapLines(encodeBase64(text), 76, "\n"), 64, "\n") },
		"base64 wrapped at 64 and 40":       func(text string) string { return wrapLines(wrapLines(encodeBase64(text), 64, "\n"), 40, "\n") },
		"base64 folded at 76 and 30":        func(text string) string { return foldLines(wrapLines(encodeBase64(text), 76, "\n"), 30) },
		"short base64 lines in a log": func(text string) string {
			return "10:00:01 job: " + wrapLines(encodeBase64(text), 16, "\n10:00:02 job: ")
		},
		"short hex lines in a log": func(text string) string {
			return "10:00:01 job: " + wrapLines(hex.EncodeToString([]byte(text)), 24, "\n10:00:02 job: ")
		},
		"gzip in base64 in a container's log": func(text string) string {
			const prefix, suffix = `{"log":"`, `\n","stream":"stdout","time":"2027-01-10T05:00:00Z"}` + "\n"
			return prefix + wrapLines(encodeBase64(compressFully(text)), 76, suffix+prefix) + suffix
		},
		"base64 in logfmt": func(text string) string {
			return `time=05:00:00 msg="` + wrapLines(encodeBase64(text), 24, `" stream=stdout`+"\n"+`time=05:00:01 msg="`) + `" stream=stdout`
		},
		"octal escapes": func(text string) (escaped string) {
			for _, character := range []byte(text) {
				escaped += fmt.Sprintf(`\%03o`, character)
			}
			return escaped
		},
		"gzip in a URL": func(text string) string { return "GET /a/" + url.PathEscape(compressFully(text)) },
		"grep --color":  func(text string) string { return strings.ReplaceAll(text, "_", "_\x1b[m\x1b[K") },
		"two zips": func(text string) string {
			return "a\r\n" + createZip("a", strings.Repeat(text, 3)) + "\r\n" + harmlessZip
		},
		"gzip before zip": func(text string) string { return compressFully(text) + harmlessZip },
		"gzip after zip":  func(text string) string { return harmlessZip + compressFully(text) },
		"gzip after tar":  func(text string) string { return createTar("a") + compressFully(text) },
		"two tars":        func(text string) string { return createTar("a") + createTar(compressFully(text)) },
		"eight JSON strings": func(text string) string {
			text = strings.ReplaceAll(text, "_", `\u005f`)
			for range 7 {
				text = escapeText(text)
			}
			return text
		},
	}
	for _, header := range []string{"\x08\x1d", "\x18\x57", "\x28\x91", "\x48\x89", "\x68\xde"} {
		forms[fmt.Sprintf("zlib %x", header)] = func(text string) string { return "IDAT" + header + compressWithZlib(text)[2:] }
	}
	for name, encode := range forms {
		checkEncoding(t, name, encode)
	}
}

func TestEncryptedZipBesideAnotherIsRefused(t *testing.T) {
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	require.Value(require.Value(writer.CreateHeader(&zip.FileHeader{Name: "a", Flags: zipEncryptionFlag})).Write(generateBytes(64)))
	require.NoError(t, writer.Close())
	require.ErrorIs(t, ScanContent([]byte("trace\n"+buffer.String()+createZip("b", "text"))), errUnsupportedFormat)
}

// The digits 33 are the hexadecimal code of 3, so such a series decodes to itself.
func TestSeriesOfThreesIsNoNestedEncoding(t *testing.T) {
	for _, values := range []string{strings.Repeat("3, ", 1440), strings.Repeat("33,", 1440), strings.Repeat("51, ", 1440), strings.Repeat("3, ", 900) + strings.Repeat("5, 4, ", 9) + strings.Repeat("3, ", 900)} {
		require.NoError(t, ScanContent([]byte(`{"replicas": [`+values+`3]}`)))
	}
}

func TestListOfIndependentValuesIsNoWrappedData(t *testing.T) {
	require.NoError(t, ScanContent([]byte(strings.Repeat("file0001 1f8b0800\n", 200))))
	require.NoError(t, ScanContent(fmt.Appendf(nil, "name %x\nname %x\nname %x\n", "DB_PASSWORD=", "Region2", "LOG_LEVEL=")))
}

func TestZipOfManySmallFilesIsWithinTheWorkLimit(t *testing.T) {
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	for number := range 2000 {
		require.Value(require.Value(writer.Create(strconv.Itoa(number))).Write([]byte(`{"passed": true}`)))
	}
	require.NoError(t, writer.Close())
	require.NoError(t, ScanContent(buffer.Bytes()))
}

func TestSixthLevelOfEncodingIsRefused(t *testing.T) {
	text := "The report of the nightly job has no findings."
	for range maxEncodingDepth {
		text = encodeBase64(text)
	}
	require.NoError(t, ScanContent([]byte(text)))
	require.ErrorIs(t, ScanContent([]byte(encodeBase64(text))), errDeepNesting)
}

func TestSecretIsFoundUnderRandomCodecsWidthsAndSeparators(t *testing.T) {
	t.Parallel()
	codecs := []struct {
		name       string
		encode     func([]byte) string
		separators []string
	}{
		{"base64", base64.StdEncoding.EncodeToString, []string{"-", ":", "\",\n  \""}},
		{"base64url", base64.RawURLEncoding.EncodeToString, []string{".", ":"}},
		{"base32", base32.StdEncoding.EncodeToString, []string{"-", ", "}},
		{"hex", hex.EncodeToString, []string{":", "-", " | "}},
		{"Ascii85", func(data []byte) string {
			encoded := make([]byte, ascii85.MaxEncodedLen(len(data)))
			return string(encoded[:ascii85.Encode(encoded, data)])
		}, []string{"~"}},
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var name string
		encode := func(text string) string { return text }
		for range 1 + random.IntN(2) {
			codec, inner, isCompressed := codecs[random.IntN(len(codecs))], encode, random.IntN(3) == 0
			separators := append([]string{" ", "\n", "\r\n", "\n\t"}, codec.separators...)
			width, separator := 2+random.IntN(100), separators[random.IntN(len(separators))]
			name += fmt.Sprintf(" (gzip %t, %s, width %d, separator %q)", isCompressed, codec.name, width, separator)
			encode = func(text string) string {
				if text = inner(text); isCompressed {
					text = compressFully(text + "\n")
				}
				return wrapLines(codec.encode([]byte(text)), width, separator)
			}
		}
		checkEncoding(t, name, encode)
	}
}

func TestTableThatGzipShrinksTwentyFoldIsWithinTheWorkLimit(t *testing.T) {
	var table strings.Builder
	for number := range 20_000 {
		fmt.Fprintf(&table, "U+%04x uni%04X%s2.%d (Sans, Sans Bold, Sans Oblique, Sans Condensed, Sans Condensed Bold, Sans Mono) 2.%d (Serif, Serif Bold, Serif Italic, Serif Condensed)\n",
			number, number, strings.Repeat(" ", 14), number%37, number/300)
	}
	compressed := compressText(table.String())
	require.NoError(t, ScanContent([]byte(compressed)))
}
