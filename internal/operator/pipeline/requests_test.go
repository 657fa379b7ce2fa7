package pipeline

import (
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestOnlyCleanContentSkipsTheSecretScan(t *testing.T) {
	var reader requestReader
	checkContent := func(content string) error {
		items := []bundle.Item{{Name: "shared", Kind: "note", Content: []byte("shared")}, {Name: "own", Kind: "note", Content: []byte(content)}}
		return reader.checkSecrets(client.Request{Bundle: require.Value(bundle.New(items))})
	}
	require.NoError(t, checkContent("clean"))
	for range 2 {
		require.ErrorIs(t, checkContent("ghp_"+"x7Kq2mZ9pL4vB8nR3tW6yH1cF5jD0sGaEuQi"), client.ErrSecret)
	}
}
