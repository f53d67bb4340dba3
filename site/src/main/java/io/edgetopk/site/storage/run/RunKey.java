package io.edgetopk.site.storage.run;

/** A key to look up in runs. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RunKey(int hash, byte[] key) {}
