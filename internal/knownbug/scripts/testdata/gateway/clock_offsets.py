"""Starts a gateway whose CLOCK_REALTIME is shifted by ../record/skewclock.c."""
from gateway_harness import *


def set_clock_offset(port, offset_s):
    with open(os.open(f"clock_{port}", os.O_RDWR | os.O_CREAT), "r+b") as clock_file:
        clock_file.write(offset_s.to_bytes(8, "little", signed=True))


def start_gateway_with_offset(deployment, offset_s, port=GATEWAY_PORT, **options):
    if not os.path.exists("skewclock"):
        subprocess.run(["cc", "-O2", "-o", "skewclock", os.path.join(SCRIPT_DIRECTORY, "../record/skewclock.c")], check=True)
    set_clock_offset(port, offset_s)
    start_process = deployment.start_process
    deployment.start_process = lambda argv, log_path: start_process(["./skewclock", f"clock_{port}", *argv], log_path)
    try:
        return deployment.start_gateway(port=port, **options)
    finally:
        del deployment.start_process
