"""Two followed paths become one file by a hard link, ship stops, the first path is rotated, and ship starts again, as by systemd.

In the control there is no rotation.
"""

import os

from harness import append_text, format_access_lines, run_scenario


def count_lines(environment, is_control):
    environment.start_cluster()
    other_log = os.path.join(environment.log_directory, "other.log")
    append_text(environment.live_log, format_access_lines("/a", 20))
    follower = environment.start_follower(other_log)
    environment.wait_for_watermark(20)
    os.link(environment.live_log, other_log)
    follower.wait(timeout=30)
    if not is_control:
        os.rename(environment.live_log, environment.live_log + ".1")
        append_text(environment.live_log, "")
    environment.start_follower(other_log)
    environment.wait_for_stable_watermark(8)
    environment.print_output()
    return {"/a": 20}, environment.get_ranking_counts()


run_scenario(count_lines)
