package chaos

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	backupSuffix = ".old"
	// corruptedBytes is the length of one damaged range.
	corruptedBytes = 64
)

// editDisks kills validators and calls edit with each one's data directory. For every second process,
// it also calls edit with the watermark directory, as if that were on the same disk.
func (s *schedule) editDisks(validators []int, edit func(process int, directory string) error) error {
	return s.runOnProcesses(validators, func(process int) error {
		err := s.Cluster.Kill(process)
		if err == nil {
			err = edit(process, s.Cluster.GetDataDirectory(process))
		}
		if err == nil && process%2 == 0 {
			err = edit(process, s.Cluster.GetWatermarkDirectory(process))
		}
		return err
	})
}

func (s *schedule) eraseDisks(_ context.Context, validators []int) error {
	return s.editDisks(validators, func(_ int, directory string) error { return os.RemoveAll(directory) })
}

// copyDisks saves the data directories for rollBackDisks. The validators then go on voting.
func (s *schedule) copyDisks(ctx context.Context, validators []int) error {
	err := s.editDisks(validators, func(_ int, directory string) error {
		return os.CopyFS(directory+backupSuffix, os.DirFS(directory))
	})
	return errors.Join(err, s.restartNodes(ctx, validators))
}

func (s *schedule) rollBackDisks(ctx context.Context, validators []int) error {
	err := s.editDisks(validators, func(_ int, directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+backupSuffix, directory))
	})
	return errors.Join(err, s.restartNodes(ctx, validators))
}

// corruptDisks damages one file in each subdirectory of the data directories.
func (s *schedule) corruptDisks(_ context.Context, validators []int) error {
	seed := s.random.Uint64()
	return s.editDisks(validators, func(process int, directory string) error {
		return corruptDirectory(rand.New(rand.NewPCG(seed, uint64(process))), directory)
	})
}

func corruptDirectory(random *rand.Rand, directory string) error {
	children, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var files []fs.FileInfo
	for _, child := range children {
		info, err := child.Info()
		if err == nil && info.IsDir() {
			err = corruptDirectory(random, filepath.Join(directory, info.Name()))
		}
		if err != nil {
			return err
		}
		if !info.IsDir() && info.Size() > 0 {
			files = append(files, info)
		}
	}
	if len(files) == 0 {
		return nil
	}
	target := files[random.IntN(len(files))]
	file, err := os.OpenFile(filepath.Join(directory, target.Name()), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	offset := random.Int64N(target.Size())
	garbage := make([]byte, min(corruptedBytes, target.Size()-offset))
	for position := range garbage {
		garbage[position] = byte(random.Uint32())
	}
	_, err = file.WriteAt(garbage, offset)
	return errors.Join(err, file.Close())
}
