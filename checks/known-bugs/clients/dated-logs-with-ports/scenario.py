"""A link leads to the dated log of port 1935, beside that of port 2053. In the control the other port, 8080, is no time of day."""

import os

from harness import append_text, format_access_lines, move_link, run_scenario


def count_lines(environment, is_control):
    environment.start_cluster()
    prefix = os.path.join(environment.create_directory("data"), "access_log")
    for day in (1, 2):
        append_text(f"{prefix}.2027010{day}.1935", format_access_lines("/followed", 20, 20 * day))
        append_text(f"{prefix}.2027010{day}.{8080 if is_control else 2053}", format_access_lines("/other", 20, 20 * day))
        move_link(environment.live_log, f"{prefix}.2027010{day}.1935")
        if day == 1:
            environment.start_follower()
        environment.wait_for_watermark(20 * day)
    environment.wait_for_stable_watermark()
    environment.print_output()
    return {"/followed": 40}, environment.get_ranking_counts()


run_scenario(count_lines)
