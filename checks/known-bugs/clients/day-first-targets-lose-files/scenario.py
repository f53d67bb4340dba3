"""A link names access-DD-01-2027.log, and moves twice while ship is down. The day between must be counted or reported.

The control names the files access-2027-01-DD.log.
"""

import os
import subprocess
import time

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    data_directory = environment.create_directory("data")
    pattern = "access-2027-01-{:02}.log" if is_control else "access-{:02}-01-2027.log"

    def write_day(day):
        path = os.path.join(data_directory, pattern.format(day))
        append_text(path, format_access_lines(f"/day{day}", 20))
        subprocess.run(["ln", "-sfn", path, environment.live_log], check=True)
        time.sleep(0.05)

    write_day(7)
    follower = environment.start_follower()
    environment.wait_for_watermark(20)
    stop_process(follower)
    write_day(8)
    write_day(9)
    follower = environment.start_follower()
    environment.wait_for_stable_watermark(8)
    environment.print_output()
    counts = environment.get_ranking_counts()
    output = environment.read_output("ship.out")
    print(f"counts={counts} exit_code={follower.poll()}")
    is_reported = pattern.format(8) in output or "are lost" in output
    return "counted or reported", "counted or reported" if counts.get("/day8") == 20 or is_reported else "lost without a notice"


run_scenario(count_lines)
