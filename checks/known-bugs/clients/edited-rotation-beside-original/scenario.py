"""access.log.1 is masked through a backup with an unrelated name while ship is down. The control uses access.log.1.orig."""

import os
import subprocess

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    live_log = environment.live_log
    append_text(live_log, format_access_lines("/rotated", 20))
    follower = environment.start_follower()
    environment.wait_for_watermark(20)
    os.rename(live_log, live_log + ".1")
    append_text(live_log, format_access_lines("/live", 20))
    environment.wait_for_watermark(40)
    stop_process(follower)
    backup = "access.log.1.orig" if is_control else "unmasked"
    subprocess.run(f"mv access.log.1 {backup} && sed s/192.0.2/0.0.0/ {backup} > access.log.1",
                   shell=True, check=True, cwd=environment.log_directory)
    append_text(live_log, format_access_lines("/live", 20, 100))
    environment.start_follower()
    environment.wait_for_watermark(60)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/rotated": 20, "/live": 40}, environment.get_ranking_counts()


run_scenario(count_lines)
