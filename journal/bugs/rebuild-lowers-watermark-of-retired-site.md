# A rebuild lowered a retired site's watermark within its generation

**Found by** a model testing the operator's tools.

**Symptom.** A retired site went from watermark 50 to 0 in generation 1.

**Cause.** Its certificate was only at the coordinators. `sites reset` gave an awaited site a generation of the new era, and `sites retire` did not.

**Fix.** Retiring an awaited site starts a generation too, unless a registered merge can restore its watermark.

**Cost.** None.

**Test.** The scenario `retired-site-in-rebuild`.
