"""A file with unshipped lines gets a rotated name while the live file stays. In the control the log is rotated after that."""

import os

from harness import append_text, format_access_lines, run_scenario


def count_lines(environment, is_control):
    environment.start_cluster()
    append_text(environment.live_log, format_access_lines("/live", 20))
    environment.start_follower()
    environment.wait_for_watermark(20)
    append_text(environment.live_log + "-20270101", format_access_lines("/rotated", 20))
    if is_control:
        os.rename(environment.live_log, environment.live_log + "-20270102")
        append_text(environment.live_log, "")
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/live": 20, "/rotated": 20}, environment.get_ranking_counts()


run_scenario(count_lines)
