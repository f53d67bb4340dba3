"""Reads inputs with `ship --dry-run`. The bug shows while any of them is misread or is rejected although it is valid."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

ACCESS_LINE = '192.0.2.1 - - [08/Jan/2027:10:00:10 +0000] "GET %s HTTP/1.1" 200 512 "-" "agent"'
S3_LINE = ('00aa00aa bucket [08/Jan/2027:10:00:10 +0000] 192.0.2.10 - REQ0010 REST.GET.OBJECT a "GET /a HTTP/1.1" 200 - 512 512 9 8'
           ' %s "agent" - hostid= SigV4 ECDHE-RSA-AES128-GCM-SHA256 AuthHeader bucket.s3.example TLSv1.2 - -')
DURATION_FORMAT = ["--log-format", "$time_iso8601 $request_uri $duration_us"]

# Each row has the options, the input, a pattern for the correct output, and a pattern for the bug's output.
CASES = {
    "two lines without a line feed": (
        ["--format", "combined"], ACCESS_LINE % "/a" + ACCESS_LINE % "/b", r"key /b|1 rejected", r"1 counted, 0 rejected"),
    "CSV files with columns in another order": (
        ["--format", "csv"], "key,client\n/a,c1\nclient,key\nc2,/b", r"key /b|[12] rejected", r"key c2"),
    "--time-field with $duration_us": (
        [*DURATION_FORMAT, "--time-field", "time_iso8601"], "2027-01-08T10:00:00Z /a 60000000", r"10:01:00Z", r"10:00:00Z, key"),
    "s3 with host-path": (
        ["--format", "s3", "--key", "host-path"], S3_LINE % '"-"', r"key bucket\.s3\.example/a", r"neither a virtual-host prefix"),
    "s3 with an unquoted referer": (["--format", "s3"], S3_LINE % "-", r"key /a", r"does not match the log format"),
    "a time without seconds": (
        ["--format", "json", "--time-field", "t"], '{"key": "/a", "t": "2027-01-08T10:00Z"}', r"10:00:00Z, key /a", r"neither ISO 8601"),
    "a log_format that ends in \\n": (
        ["--log-format", r"log_format main '$request_uri $status\n';"], "/a 200\n", r"key /a", r"does not match the log format"),
}


def check_inputs(launcher, input_path):
    """Returns the exit code."""
    wrong_names = []
    for name, (options, text, correct_pattern, bug_pattern) in CASES.items():
        input_path.write_text(text + "\n")
        output = subprocess.run(
            [launcher, "ship", "--dry-run", *options, input_path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
        if re.search(bug_pattern, output):
            wrong_names.append(name)
        elif not re.search(correct_pattern, output):
            print(f"{name}: unexpected output: {output}")
            return 2
    print(f"expected: {len(CASES)} inputs are read correctly; actual: {len(wrong_names)} are not: {wrong_names}")
    return 1 if wrong_names else 0


with tempfile.TemporaryDirectory() as directory:
    sys.exit(check_inputs(Path(sys.argv[1], "bin", "edgetopk"), Path(directory, "input.log")))
