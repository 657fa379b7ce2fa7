#!/usr/bin/env python3
"""B5: after a kill of all 64 validators on 4 CPUs, commits must resume within 10 s."""
import os

from chaos_harness import run_chaos

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
run_chaos("--rate", "20", "--duration", "60s", "--seed", "1972032989", "--fault", "kill-all@20s+2s")
