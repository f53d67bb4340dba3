# Without a UTF-8 locale, non-ASCII arguments became U+FFFD

- **Found by:** models testing real logs, the commands and the shipper.
- **Symptom:** with `LANG` unset, `count /vidéo/a.mp4` printed 0, and `rankings create` stored a corrupt condition. `ship
  --follow` exited on a non-ASCII name beside its log.
- **Cause:** the JVM decodes arguments, variables and file names with the locale's charset.
- **Fix:** `bin/edgetopk` sets `LC_ALL=C.UTF-8` if the locale is ASCII or not installed. An argument with U+FFFD is refused
  unless the process's command line really has that character, since a key may. A variable with it is always refused.
- **Other attempts:** always setting the locale was rejected, because it would break a working one on a system without
  `C.UTF-8`.
- **Cost:** one run of `locale` at each start.
- **Tests:** `LauncherScriptIT.argumentArrivesAsUtf8InAnyLocaleOrIsRefused` and
  `MainTest.refusesTextThatTheLocaleCouldNotDecode`.
