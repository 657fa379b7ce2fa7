#!/usr/bin/env python3
"""O13: under load, a replacement must complete its handover. The run needs 32 idle CPUs."""
from chaos_harness import run_chaos

run_chaos("--rate", "500", "--duration", "60s", "--seed", "1384992202")
