package secrets

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func compressWithLZMA(text string, dictionaryBytes uint32) string {
	var buffer bytes.Buffer
	writer := require.Value(lzma.WriterConfig{DictCap: 1 << 12}.NewWriter(&buffer))
	require.Value(writer.Write([]byte(text)))
	require.Value(0, writer.Close())
	binary.LittleEndian.PutUint32(buffer.Bytes()[1:], dictionaryBytes)
	return buffer.String()
}

func compressWithXZ(text string) string {
	var buffer bytes.Buffer
	writer := require.Value(xz.WriterConfig{DictCap: 1 << 16}.NewWriter(&buffer))
	require.Value(writer.Write([]byte(text)))
	require.Value(0, writer.Close())
	return buffer.String()
}

// replaceXZBlockHeader replaces the first block header of stream, which has 8 bytes and a checksum.
func replaceXZBlockHeader(stream, header string) string {
	return stream[:12] + string(binary.LittleEndian.AppendUint32([]byte(header), crc32.ChecksumIEEE([]byte(header)))) + stream[24:]
}

func TestCompressedStreamIsScannedOrRefused(t *testing.T) {
	const finding, refusal = "holds a", "cannot be scanned"
	text := strings.Repeat(generateToken(" ghp_", alphanumerics, 36), 9)
	archive, plan, stream := createZip("a.txt", text), createZip("tfplan", ""), compressWithXZ(text)
	for name, test := range map[string]struct{ content, expected string }{
		"lzma -1":                    {compressWithLZMA(text, 1<<20), refusal},
		"lzma -9":                    {compressWithLZMA(text, 1<<26), refusal},
		"zip without its end":        {archive[:len(archive)-30], finding},
		"saved plan without its end": {plan[:len(plan)-30], finding},
		"gzip after a damaged tar":   {createTar("")[:300] + compressText(text), finding},
		"lzma with 1 GiB dictionary": {compressWithLZMA(text, 1<<30), refusal},
		"xz with 4 GiB dictionary":   {"text " + replaceXZBlockHeader(stream, "\x02\x00\x21\x01\x28\x00\x00\x00"), refusal},
		"xz --x86":                   {replaceXZBlockHeader(stream, "\x02\x01\x04\x00\x21\x01\x08\x00"), refusal},
		"xz without its end":         {stream[:50], refusal},
		"zstd --long=31":             {"\x28\xb5\x2f\xfd\x00\xa8\x09\x00\x00a", refusal},
		"lz4":                        {"\x04\x22\x4d\x18\x64\x40\xa7\x01\x00\x00\x80a", refusal},
		"7z in tar":                  {createTar("7z\xbc\xaf\x27\x1c\x00\x04"), refusal},
	} {
		if err := ScanContent([]byte(test.content)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: result is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestMagicNumberInRandomDataIsNotRefused(t *testing.T) {
	data := string(generateBytes(500))
	for _, magic := range []string{"\x28\xb5\x2f\xfd\x00\xa8", "\x04\x22\x4d\x18\x64\x40", "PK\x03\x04", "]\x00\x00", "\xfd7zXZ\x00", "\x1f\x9d\x90"} {
		if err := ScanContent([]byte(data + magic + data)); err != nil {
			t.Errorf("%q: %v", magic, err)
		}
	}
}

func TestStreamAfterADelimiterIsScanned(t *testing.T) {
	cleanStream, secretStream := compressText(strings.Repeat("no errors\n", 90)), compressText(strings.Repeat(generateToken(" ghp_", alphanumerics, 36), 9))
	for _, delimiter := range []string{"\n", "\r\n", "\n-------\n"} {
		require.ErrorContains(t, ScanContent([]byte(cleanStream+delimiter+secretStream)), "holds a")
		require.NoError(t, ScanContent([]byte(delimiter+cleanStream+delimiter)))
		require.ErrorContains(t, ScanContent([]byte(delimiter+secretStream[:len(secretStream)-8])), "holds a")
	}
}

func TestStreamThatIsNotDeflateIsRefusedInEveryContainer(t *testing.T) {
	text := strings.Repeat(generateToken(" ghp_", alphanumerics, 36), 9)
	for name, stream := range map[string]string{
		"xz": compressWithXZ(text), "lzma": compressWithLZMA(text, 3<<22), "zstd": string(zstd.EncodeTo(nil, []byte(text))),
		"bzip2": "BZh91AY&SY" + string(generateBytes(60)),
		"pzstd": "P*M\x18\x04\x00\x00\x00\x40\x00\x00\x00" + string(zstd.EncodeTo(nil, generateBytes(60))),
	} {
		for index, content := range []string{
			stream, stream[:len(stream)-8], "HTTP/1.1 200 OK\r\n\r\n" + stream, compressText("ok") + "\n" + stream[:len(stream)-8], compressText(stream),
			createZip("a", stream), createTar(stream), escapeText("data: " + encodeBase64(stream)), hex.Dump([]byte(stream)),
		} {
			if err := ScanContent([]byte(content)); !errors.Is(err, errUnsupportedFormat) {
				t.Errorf("%s in container %d: result is %v, expected errUnsupportedFormat", name, index, err)
			}
		}
	}
}

func TestShortCompressedCredentialIsNotTakenForADigest(t *testing.T) {
	stream := compressWithLZMA(generateToken("AKIA", upperCaseLetters, 16), 1<<23)
	for length := len(stream); length <= 64; length++ {
		padded := stream + strings.Repeat("\x00", length-len(stream))
		if err := ScanContent([]byte(encodeBase64(padded))); !errors.Is(err, errUnsupportedFormat) {
			t.Errorf("result for a stream of %d bytes is %v, expected errUnsupportedFormat", length, err)
		}
	}
}

func TestSecretAfterManyShortRecordsIsRefused(t *testing.T) {
	secretStream := compressText(strings.Repeat(generateToken(" ghp_", alphanumerics, 36), 9))
	require.ErrorContains(t, ScanContent([]byte(strings.Repeat(compressText("ok")+"\n", 4)+secretStream)), "holds a")
	require.ErrorIs(t, ScanContent([]byte(strings.Repeat(compressText("ok")+"\n", 4096)+secretStream)), errCostlyItem)
}

func TestSecretInRawDeflateIsFound(t *testing.T) {
	const zlibHeaderBytes = 2
	text := strings.Repeat("another line\n", 20)
	require.NoError(t, ScanContent([]byte(compressWithZlib(text)[zlibHeaderBytes:])))
	require.ErrorContains(t, ScanContent([]byte(compressWithZlib(text + generateToken("ghp_", alphanumerics, 36))[zlibHeaderBytes:])), "line 21 holds a credential")
}

func TestEncodedStreamAfterAPrefixIsScannedOrRefused(t *testing.T) {
	const finding, refusal = "holds a credential", "its format or encryption is not supported"
	cleanText := strings.Repeat("another line\n", 20)
	text := cleanText + strings.Repeat(generateToken(" ghp_", alphanumerics, 36), 9)
	for _, encode := range []func([]byte) string{base64.StdEncoding.EncodeToString, hex.EncodeToString, hex.Dump} {
		for _, prefix := range []string{"\n", "v1:", "\x01\x00\x00\x00\x5a", "nineteen characters", strings.Repeat("\xff", 200), strings.Repeat("\xff", 2000)} {
			require.NoError(t, ScanContent([]byte(encode([]byte(prefix+compressText(cleanText))))))
			for name, test := range map[string]struct{ stream, expected string }{
				"gzip": {compressText(text), finding}, "zlib": {compressWithZlib(text), finding}, "zip": {createZip("a", text), finding},
				"7z": {"7z\xbc\xaf\x27\x1c" + strings.Repeat("\x80", 40), refusal}, "lz4": {"\x04\x22\x4d\x18\x64\x40\xa7\x28\x00\x00\x00" + strings.Repeat("\x80", 40), refusal},
				"legacy lz4": {"\x02\x21\x4c\x18\x28\x00\x00\x00" + strings.Repeat("\x80", 40), refusal},
				"xz":         {compressWithXZ(text), refusal}, "lzma": {compressWithLZMA(text, 1<<20), refusal}, "zstd": {string(zstd.EncodeTo(nil, []byte(text))), refusal},
			} {
				if err := ScanContent([]byte(encode([]byte(prefix + test.stream)))); err == nil || !strings.Contains(err.Error(), test.expected) {
					t.Errorf("%s after %.20q: result is %v, expected %q", name, prefix, err, test.expected)
				}
			}
		}
	}
}

func TestEncodedRandomDataWithMagicNumbersNeedsLittleWork(t *testing.T) {
	const maxWorkPerByte = 32
	data := strings.Repeat("\xff", maxEncodedZstdBytes)
	for _, magic := range []string{"\x1f\x8b\x08\x00", zipMagic, "x\x9c", "\xfd7zXZ\x00", zstdMagic + "\x00\xa8\x09\x00\x00"} {
		data += magic + string(generateBytes(1<<16))
	}
	text := encodeBase64(data)
	require.NoError(t, NewScanner(t.Context(), maxWorkPerByte*int64(len(text)), 1).scanContent([]byte(text)))
	require.ErrorIs(t, ScanContent([]byte(encodeBase64(strings.Repeat("\xff\x1f\x8b\x08", 1<<16)))), errCostlyItem)
}
