package erasure

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// JoinColumns returns the data of a batch, in whose shards each part has its own range of columns, and the offset of each range.
func (c *Coder) JoinColumns(parts [][]byte, buffer []byte) (data []byte, columnOffsets []uint64) {
	var rowSize uint64
	for _, part := range parts {
		columnOffsets = append(columnOffsets, rowSize)
		rowSize += c.GetShardSize(uint64(len(part)))
	}
	data = append(buffer[:0], make([]byte, rowSize*uint64(c.dataShardCount))...)
	for index, part := range parts {
		width := c.GetShardSize(uint64(len(part)))
		for offset := columnOffsets[index]; len(part) > 0; offset += rowSize {
			part = part[copy(data[offset:offset+width], part):]
		}
	}
	return data, columnOffsets
}

// GetCodedSize returns the size of the data that the encoding's root commits to.
func (c *Coder) GetCodedSize(encoding *pb.Encoding) uint64 {
	if encoding.GetRowSize() == 0 {
		return encoding.GetPackedSize()
	}
	return encoding.GetRowSize() * uint64(c.dataShardCount)
}

// extractColumns returns the encoding's part of the data of its batch.
func (c *Coder) extractColumns(encoding *pb.Encoding, data []byte) (part []byte) {
	if encoding.GetRowSize() == 0 {
		return data
	}
	for offset := encoding.GetColumnOffset(); offset < uint64(len(data)); offset += encoding.GetRowSize() {
		part = append(part, data[offset:offset+c.GetShardSize(encoding.GetPackedSize())]...)
	}
	return part[:encoding.GetPackedSize()]
}
