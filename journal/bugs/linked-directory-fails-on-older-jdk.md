# A linked directory failed the start on an older JDK

**Found by** a model testing upgrades, on JDK 17.0.13.

**Symptom.** A coordinator whose `raft` directory is a symbolic link exited at its upgrade with "file already exists". So did `ship` with a new state directory in a linked one. 0.3.0 started.

**Cause.** There `Files.createDirectories` throws if its argument is a link to a directory (JDK-8294193). Debian's 17.0.15, on which the tests run, has the JDK's fix.

**Fix.** Every call first checks whether the path is a directory (`Directories`, and `CertificateAuthority`, whose module cannot use that class).

**Cost.** None.

**Test.** The fault cannot show on the tests' JDK, so a rule of `ArchitectureTest` forbids the direct call outside `transport`. The script that found it was run on 17.0.13.
