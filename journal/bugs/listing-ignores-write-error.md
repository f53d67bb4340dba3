# A listing that could not be written exited with 0

**Found by** a model testing the commands, with the output on a full device.

**Cause.** `PrintWriter` only records a failure, and only `top` asked for it.

**Fix.** `Main` checks the output after every command.

**Cost.** `top --watch` exits with 1 when its pipe closes.

**Test.** `MainTest.failsIfTheOutputCannotBeWritten`.
