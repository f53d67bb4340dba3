"""A followed link to access-DATE.log moves twice while ship is down, and its first target is compressed. In the control the names end with the date."""

import os
import subprocess

from harness import append_text, format_access_lines, move_link, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    data_directory = environment.create_directory("data")

    def write_day(day):
        target = os.path.join(data_directory, f"access-2027010{day}" + ("" if is_control else ".log"))
        append_text(target, format_access_lines(f"/{day}", 20))
        move_link(environment.live_log, target)
        return target

    first_target = write_day(1)
    follower = environment.start_follower()
    environment.wait_for_watermark(20)
    stop_process(follower)
    write_day(2)
    write_day(3)
    subprocess.run(["gzip", first_target], check=True)
    environment.start_follower()
    environment.wait_for_watermark(40)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/1": 20, "/2": 20, "/3": 20}, environment.get_ranking_counts()


run_scenario(count_lines)
