"""A link moves twice while ship is down, and every line of the file between is rejected.

The operator ships that file without --follow, as the error says, and starts the follower again. In the control the file has valid lines.
"""

import os
import subprocess
import time

from harness import append_text, format_access_lines, run_scenario, stop_process


def count_lines(environment, is_control):
    environment.start_cluster()
    data_directory = environment.create_directory("data")

    def write_day(day, text=None):
        path = os.path.join(data_directory, f"access-202701{day:02}.log")
        append_text(path, text or format_access_lines(f"/day{day}", 20))
        subprocess.run(["ln", "-sfn", path, environment.live_log], check=True)
        time.sleep(0.05)
        return path

    def ship_files(*paths):
        return environment.start_process(environment.build_ship_command(*paths), "ship.out").wait()

    write_day(7)
    follower = environment.start_follower()
    environment.wait_for_watermark(20)
    stop_process(follower)
    empty_request = """192.0.2.1 - - [08/Jan/2027:10:00:00 +0000] "" 400 0 "-" "-"\n"""
    middle_path = write_day(8, None if is_control else empty_request)
    write_day(9)
    for _ in range(3):
        follower = environment.start_follower()
        environment.wait_for_stable_watermark(6)
        if follower.poll() is None:
            break
        ship_files(middle_path)
    environment.print_output()
    return (None, 20), (follower.poll(), environment.get_ranking_counts().get("/day9"))


run_scenario(count_lines)
