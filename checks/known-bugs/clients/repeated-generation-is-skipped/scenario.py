"""While the follower is down, its log is copied and truncated, and then repeats its lines byte for byte."""

import os
import shutil

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, _):
    environment.start_cluster()
    lines = format_access_lines("/repeated", 10)
    append_text(environment.live_log, lines)
    follower = environment.start_follower()
    environment.wait_for_watermark(10)
    stop_process(follower)
    shutil.copy(environment.live_log, environment.live_log + ".1")
    os.truncate(environment.live_log, 0)
    append_text(environment.live_log, lines + format_access_lines("/after", 3))
    environment.start_follower()
    environment.wait_for_watermark(13)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/repeated": 20, "/after": 3}, environment.get_ranking_counts()


run_scenario(count_lines)
