"""Starts an AgentCluster on release 0.4 ($DECLOG_V4), and upgrades it to $DECLOG."""
import calibration_harness
from calibration_harness import *

CURRENT_BINARY = calibration_harness.DECLOG


def select_release_4():
    if not os.environ.get("DECLOG_V4"):
        raise SetupError("DECLOG_V4 is not set")
    calibration_harness.DECLOG = os.environ["DECLOG_V4"]


def upgrade_cluster(cluster):
    cluster.stop_processes()
    calibration_harness.DECLOG = CURRENT_BINARY
    for index in range(cluster.size):
        cluster.start_validator(index)
    wait_until(lambda: cluster.run_command("status", *cluster.config_flags).returncode == 0, "the restart")
