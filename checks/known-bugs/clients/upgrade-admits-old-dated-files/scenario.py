"""Release 0.3, whose built checkout RELEASE_0_3 names, follows a dated link. During the upgrade the link moves, and a file
from before the first run gets a new time. In the control it keeps its time.
"""

import os

from harness import append_text, format_access_lines, move_link, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    prefix = os.path.join(environment.create_directory("data"), "access_log.2027010")
    append_text(prefix + "1", format_access_lines("/1", 20))
    os.utime(prefix + "1", (0, 0))
    append_text(prefix + "2", format_access_lines("/2", 20))
    move_link(environment.live_log, prefix + "2")
    new_launcher, environment.launcher = environment.launcher, os.path.join(os.environ["RELEASE_0_3"], "bin", "edgetopk")
    follower = environment.start_follower()
    environment.wait_for_watermark(20)
    stop_process(follower)
    if not is_control:
        os.utime(prefix + "1")
    append_text(prefix + "3", format_access_lines("/3", 20))
    move_link(environment.live_log, prefix + "3")
    environment.launcher = new_launcher
    environment.start_follower()
    environment.wait_for_watermark(40)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/2": 20, "/3": 20}, environment.get_ranking_counts()


run_scenario(count_lines)
