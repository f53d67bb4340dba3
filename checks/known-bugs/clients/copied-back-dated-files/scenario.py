"""A link names the current dated file. Files from before the first run are archived, the link moves, and `cp` restores them.

They must stay left out, also at the next move. The control restores them with `cp -p`.
"""

import os
import subprocess
import time

from harness import append_text, format_access_lines, run_scenario


def count_lines(environment, is_control):
    environment.start_cluster()
    data_directory = environment.create_directory("data")
    environment.create_directory("archive")

    def write_day(day):
        path = os.path.join(data_directory, f"access_log.202701{day:02}")
        append_text(path, format_access_lines(f"/day{day}", 20))
        subprocess.run(["ln", "-sfn", path, environment.live_log], check=True)
        time.sleep(0.05)

    def run_shell(command):
        subprocess.run(command, shell=True, check=True, cwd=data_directory)

    for day in (1, 2, 3):
        write_day(day)
    environment.start_follower()
    environment.wait_for_watermark(20)
    run_shell("mv access_log.2027010[12] ../archive")
    write_day(4)
    environment.wait_for_watermark(40)
    time.sleep(1)
    run_shell(f"cp {'-p' if is_control else ''} ../archive/* .")
    time.sleep(1)
    write_day(5)
    environment.wait_for_watermark(60)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/day3": 20, "/day4": 20, "/day5": 20}, environment.get_ranking_counts()


run_scenario(count_lines)
