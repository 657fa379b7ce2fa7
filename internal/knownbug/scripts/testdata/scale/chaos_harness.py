"""Shared code: runs 'declog chaos' with 64 validators, and reports whether commits resumed in time."""
import json
import os
import subprocess
import sys


def run_chaos(*arguments):
    """Exits with 1 if only the promise commits-resume was violated, with 0 if none was, and otherwise with 2."""
    result = subprocess.run([os.environ.get("DECLOG", "declog"), "chaos", "--json", "--validators", "64", *arguments], stdout=subprocess.PIPE, text=True)
    try:
        violated = {verdict["promise"]: verdict.get("examples") for verdict in json.loads(result.stdout)["promises"] if verdict["violations"] > 0}
    except (ValueError, KeyError):
        print(f"SETUP FAILED: declog chaos exited with {result.returncode} and no report")
        sys.exit(2)
    print(f"violated promises: {violated}")
    sys.exit(0 if not violated else 1 if list(violated) == ["commits-resume"] else 2)
