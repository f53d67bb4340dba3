"""ship follows a link and its target, and starts before they exist. In the control it follows only the link."""

import os

from harness import append_text, format_access_lines, run_scenario, wait_until


def count_lines(environment, is_control):
    environment.start_cluster()
    target = os.path.join(environment.create_directory("data"), "app.log")
    environment.start_follower(*([] if is_control else [target]))
    wait_until(lambda: "access.log does not exist yet" in environment.read_output("ship.out"), 60, "the start of ship")
    environment.wait_for_stable_watermark()
    append_text(target, format_access_lines("/a", 20))
    os.symlink(target, environment.live_log)
    environment.wait_for_watermark(20)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/a": 20}, environment.get_ranking_counts()


run_scenario(count_lines)
