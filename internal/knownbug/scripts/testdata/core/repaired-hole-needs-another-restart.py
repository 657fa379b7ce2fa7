#!/usr/bin/env python3
"""C25: after a corrupt block has been fetched from a peer, the intact blocks above it must count again.

Validator 0 is killed 3 s before the others, each of which then has one flipped bit in an early block. That is more than t
damaged disks, but each block has an intact copy. CONTROL=1 flips no bit.
"""
import glob
import time

from core_harness import IS_CONTROL, require, run_test

DAMAGED_INDEXES, BLOCK_KIND = (1, 2, 3), 2


def flip_bit_in_block(segment_path):
    """Flips one bit in the third block record of a log segment."""
    with open(segment_path, "r+b") as file:
        data, offset, block_count = file.read(), 0, 0
        while block_count < 3:
            length = require(int.from_bytes(data[offset + 12:offset + 16], "big"), f"{segment_path} has fewer than 3 blocks")
            block_count += data[offset + 17] == BLOCK_KIND
            offset += length
        file.seek(offset - 1)
        file.write(bytes([data[offset - 1] ^ 1]))


def test_log_resumes(cluster):
    cluster.initialize(4)
    cluster.start_all()
    for _ in range(4):
        require(cluster.submit_example(20).returncode == 0, "a proposal did not commit")
    cluster.stop_validator(0)
    time.sleep(3)
    for index in DAMAGED_INDEXES:
        cluster.stop_validator(index)
    for index in () if IS_CONTROL else DAMAGED_INDEXES:
        flip_bit_in_block(sorted(glob.glob(f"{cluster.get_data_directory(index)}/log/0*"))[0])
    for index in cluster.indexes:
        cluster.start_validator(index)
    is_ready = cluster.wait_until_ready(cluster.indexes, 25)
    return not is_ready, str(cluster.describe_status(1))


run_test(test_log_resumes)
