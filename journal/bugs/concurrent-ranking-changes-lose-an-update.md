# Of two concurrent changes of a ranking, one was lost

**Found by** a model testing the fix for omitted settings.

**How it showed.** `PUT {"k": 500}` and `PUT {"grace": "30m"}` at the same time both got 200, and only one applied.

**Cause.** The replica filled in the omitted settings before it submitted the command, from a state that lacked the other change.

**Fix.** From version 4 on the command has `OmittedSettings`, and the state machine resolves them. During a rolling upgrade the replica still does.

**Rejected.** A compare-and-set on the catalog's version needs a retry loop, and every period's start would make it fail.

**Cost.** Four bits in the command.

**Open.** The race remains while a replica runs 0.3. Its state machine applies whole definitions, and has no command that fails after a concurrent change; its own API resolves nothing. Refusing omitted
settings then would also refuse the repetition of a creation. `KnownConcurrentChangeTest` shows it.

**Test.** `AdminApiTest.omittedSettingsKeepTheValuesOfAConcurrentChange`.
