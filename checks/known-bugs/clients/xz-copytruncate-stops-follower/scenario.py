"""logrotate rotates an active log with copytruncate and xz while the follower runs. The control uses gzip.

The writer pauses while logrotate runs, so that copytruncate itself discards no line. --rotation-wait is shorter than the
interval between rotations, as with a daily rotation.
"""

import os
import subprocess
import time

from harness import append_text, format_access_lines, run_scenario

ROTATION_COUNT = 10


def run_rotations(environment, is_control):
    environment.start_cluster()
    config_path = os.path.join(environment.directory, "logrotate.conf")
    compression = "" if is_control else "compresscmd /usr/bin/xz\ncompressext .xz\n"
    append_text(config_path, f"{environment.live_log} {{\nrotate 20\ncopytruncate\ncompress\n{compression}}}\n")
    append_text(environment.live_log, format_access_lines("/a", 10))
    follower = environment.start_follower("--rotation-wait", "500ms")
    written_count = 10
    environment.wait_for_watermark(written_count)

    def write_lines(line_count):
        nonlocal written_count
        for unused in range(line_count):
            time.sleep(0.01)
            append_text(environment.live_log, format_access_lines("/a", 1, written_count))
            written_count += 1

    write_lines(100)
    for rotation_number in range(1, ROTATION_COUNT + 1):
        subprocess.run(["logrotate", "-f", "-s", config_path + ".state", config_path], check=True)
        write_lines(150)
        if follower.poll() is not None:
            print(f"the follower exited with {follower.returncode} after rotation {rotation_number}; restarting it")
            follower = environment.start_follower("--rotation-wait", "500ms")
            write_lines(300)
            break
    watermark = environment.wait_for_stable_watermark()
    environment.print_output()
    print(f"written_count={written_count} watermark={watermark}")
    return {"is_running": True}, {"is_running": follower.poll() is None}


run_scenario(run_rotations)
