# Of two concurrent changes of a ranking, one is lost (open)

**Found by** a model testing the fix for omitted settings.

**How it shows.** `PUT {"k": 500}` and `PUT {"grace": "30m"}` at the same time both get 200, and only one applies.

**Cause.** The replica fills in the omitted settings before it submits the command.

**Not attempted yet.** The command should name the settings that it changes, which is a change of its format. Before that fix every omitted setting was reset, which was worse.

**Test**, expected to fail: `operator/concurrent-ranking-changes-lose-an-update`.
