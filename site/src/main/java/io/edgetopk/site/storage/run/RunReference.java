package io.edgetopk.site.storage.run;

/**
 * Where the entries of a {@link RunLayout#REFERENCE} are.
 *
 * @param column see {@link ColumnSelector}
 * @param keyOwner the ranking that counts all keys of the shared file, or -1 if this run has them all
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RunReference(String fileName, long[] column, int columnCount, int keyOwner) {}
