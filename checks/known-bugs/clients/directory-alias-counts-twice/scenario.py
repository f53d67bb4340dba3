"""ship follows old/access.log and logs/access.log. While it is down, `old` is replaced by a link to `logs`, and it starts with the same paths.

With IS_RUNNING=1 the link is made while ship runs, which stops it. In the control it starts with only logs/access.log.
"""

import os
import time

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    old_directory = environment.create_directory("old")
    old_log = os.path.join(old_directory, "access.log")
    append_text(old_log, format_access_lines("/old", 30))
    append_text(environment.live_log, format_access_lines("/a", 2000))
    follower = environment.start_follower(old_log)
    environment.wait_for_watermark(2030)
    if not os.environ.get("IS_RUNNING"):
        stop_process(follower)
    os.rename(old_directory, old_directory + ".bak")
    os.symlink("logs", old_directory)
    time.sleep(2)
    stop_process(follower)
    environment.start_follower(*([] if is_control else [old_log]))
    environment.wait_for_stable_watermark(8)
    environment.print_output()
    return {"/a": 2000, "/old": 30}, environment.get_ranking_counts()


run_scenario(count_lines)
