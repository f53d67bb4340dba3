# Values from a config file or the environment were altered

- **Found by:** a model testing real logs and payloads.
- **Symptom:** the separator `\u0020` was dropped, so `192.0.2.1 200` counted as `192.0.2.1200`. `${request_time}s` in a log
  format became `nulls`.
- **Cause:** every value was stripped after its escapes were decoded, and picocli interpolates `${...}` in default values.
- **Fix:** separators, conditions, log formats and headers keep their whitespace from the environment, and their escaped
  whitespace from a file. A separator's line that ends in unescaped whitespace is ambiguous, and is refused. Each `$` is
  escaped for picocli.
- **Other attempts:** `setInterpolateVariables(false)` did not reach the subcommands, and left variables unexpanded in the
  help text.
- **Cost:** the keys of a shipper with such a separator change to the intended ones.
- **Tests:** `MainTest.keepsEscapedWhitespaceOfASeparatorInConfigFile`, `refusesUnescapedWhitespaceAfterASeparator`,
  `keepsWhitespaceOfASeparatorInTheEnvironment` and `keepsVariablesOfALogFormat`.
