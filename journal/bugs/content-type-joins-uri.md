# A word of the next variable became part of `$uri`

**Found by** a model testing the fix in [log-values-in-wrong-columns.md](log-values-in-wrong-columns.md). A regression: 0.3.0 had the right key,
though wrong bytes.

**How it showed.** `$uri $sent_http_content_type $body_bytes_sent $http_user_agent` with `text/html; charset=utf-8` gave the key `/a.html text/html;`.

**Cause.** When a format ends with words, an unknown variable is assumed to have no space, so that the last column takes the surplus. Here a number
lies between them, so the surplus went to `$uri`, where a space is usual.

**Fix.** An unknown variable between a decoded URI and a column that takes no surplus can have spaces. The line is then rejected as ambiguous.

**Cost.** In such a format, a path with a space is rejected too. Quoting either variable avoids it.

**A fault of that fix**, found by a model testing it with nginx: with `$host` between the URI and the content type, the key was `/a.html 127.0.0.1`. The rule
covers every column that words can shift through, and a content type has its own syntax, so those lines have the right key.

**Test.** `LogFormatTest.givesADelimiterToTheOnlyValueThatCanContainIt`, `AccessFieldsTest.wordsOfALaterColumnAreNoPartOfTheUri`.
