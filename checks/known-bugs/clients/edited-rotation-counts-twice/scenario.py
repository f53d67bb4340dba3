"""While the follower is down, its log is rotated, and a script masks the client addresses in the rotated file."""

import os
import subprocess

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    append_text(environment.live_log, format_access_lines("/before", 10))
    follower = environment.start_follower()
    environment.wait_for_watermark(10)
    stop_process(follower)
    os.rename(environment.live_log, environment.live_log + ".1")
    append_text(environment.live_log, format_access_lines("/after", 3))
    if not is_control:
        subprocess.run(["sed", "-i", r"s/^[0-9.]*/192.0.2.0/", environment.live_log + ".1"], check=True)
    environment.start_follower()
    environment.wait_for_watermark(13)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/before": 10, "/after": 3}, environment.get_ranking_counts()


run_scenario(count_lines)
