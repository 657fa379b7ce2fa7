package rationale

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func FuzzFrameRestoresItsText(f *testing.F) {
	texts := makeTexts(f, 256)
	for index, text := range texts {
		f.Add(append(bytes.Clone(text[:index]), byte(index)))
	}
	f.Add(slices.Concat(texts[:3]...)[:maxFixedCodeBytes])
	f.Add(bytes.Repeat([]byte("バックアップは古い。"), 20))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = decodeFrame(append([]byte{fixedCodeByte}, text...)) // A liar's frame must cause no panic.
		text = text[:min(len(text), MaxTextBytes)]
		if decoded, err := decodeFrame(appendFrame(nil, text)); err != nil || !bytes.Equal(decoded, text) {
			t.Errorf("the frame of %q gives %q and error %v", text, decoded, err)
		}
	})
}

func TestFixedCodeIsPinned(t *testing.T) {
	const text, expected = "The backup is recent, and the owner has approved.", "008d3a265f14a11597dfdd94fe5a2b87aeacbbf367658ea413072dfe2a09"
	if frame := fmt.Sprintf("%x", appendFrame(nil, []byte(text))); frame != expected {
		t.Errorf("the frame is %s, expected %s", frame, expected)
	}
}
