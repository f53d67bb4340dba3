# A command that names all of a link's targets stops at the first (open)

**Found by** a model testing the [stop at skipped targets](dated-target-with-extension.md), which causes it.

**Symptom.** After two moves of the link, `ship data/access-*.log` stops and asks for a file that it was given. Nothing is lost, and shipping that file alone works around it.

**Cause.** The first file continues the followed log, and `SkippedTargets` does not know the command's other arguments. No fix was tried.

**Test.** `checks/known-bugs/clients/glob-stops-at-previous-target`, expected to fail.
