"""A link to access-DATE.log moves twice while ship is down, and the operator ships data/access-*.log without --follow.

In the control the link moves once.
"""

import glob
import os
import time

from harness import append_text, format_access_lines, move_link, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    data_directory = environment.create_directory("data")

    def write_day(day):
        path = os.path.join(data_directory, f"access-202701{day:02}.log")
        append_text(path, format_access_lines(f"/day{day}", 20))
        move_link(environment.live_log, path)
        time.sleep(0.05)

    write_day(7)
    follower = environment.start_follower()
    environment.wait_for_watermark(20)
    stop_process(follower)
    days = [7, 8] if is_control else [7, 8, 9]
    for day in days[1:]:
        write_day(day)
    command = environment.build_ship_command(*sorted(glob.glob(data_directory + "/access-*.log")))
    exit_code = environment.start_process(command, "ship.out").wait()
    environment.print_output()
    return (0, {f"/day{day}": 20 for day in days}), (exit_code, environment.get_ranking_counts())


run_scenario(count_lines)
