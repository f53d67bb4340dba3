"""A writer without O_APPEND logs continuously, and its file is copied and truncated several times a second."""

import os
import subprocess
import time

from harness import format_access_lines, run_scenario

# What the writer has logged since its start. Each generation begins with as many NULs.
WRITER_OFFSET_BYTES = 30 << 20
ROTATION_COUNT = 60
ROTATION_LINE_COUNT = 500


def check_progress(environment, _):
    environment.start_cluster()
    with open(environment.live_log, "wb", buffering=0) as writer:
        writer.write(format_access_lines("/first", 1).encode())
        environment.start_follower()
        environment.wait_for_watermark(1)
        for rotation in range(ROTATION_COUNT):
            for first_number in range(0, ROTATION_LINE_COUNT, 50):
                writer.write(format_access_lines(f"/{rotation}", 50, first_number).encode())
                time.sleep(0.015)
            for index in range(rotation, 0, -1):
                os.rename(f"{environment.live_log}.{index}", f"{environment.live_log}.{index + 1}")
            subprocess.run(["cp", "--sparse=always", environment.live_log, environment.live_log + ".1"], check=True)
            os.truncate(environment.live_log, 0)
            writer.seek(max(writer.tell(), WRITER_OFFSET_BYTES))
    line_count = 1 + ROTATION_COUNT * ROTATION_LINE_COUNT
    watermark = environment.get_watermark()
    print(f"watermark={watermark} of line_count={line_count} when the rotations stop")
    environment.wait_for_watermark(line_count, 120)
    return "at least half shipped", "at least half shipped" if watermark >= line_count / 2 else f"{watermark} of {line_count} lines"


run_scenario(check_progress)
