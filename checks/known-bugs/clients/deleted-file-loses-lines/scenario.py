"""While the follower is down, its log gets more lines, and is deleted."""

import os

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, _):
    environment.start_cluster()
    append_text(environment.live_log, format_access_lines("/before", 10))
    follower = environment.start_follower()
    environment.wait_for_watermark(10)
    stop_process(follower)
    append_text(environment.live_log, format_access_lines("/unshipped", 5))
    os.remove(environment.live_log)
    append_text(environment.live_log, format_access_lines("/after", 3))
    environment.start_follower()
    environment.wait_for_watermark(13)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/before": 10, "/unshipped": 5, "/after": 3}, environment.get_ranking_counts()


run_scenario(count_lines)
