package io.edgetopk.site.storage.run;

/** How a run's file holds its entries. Declaration order is part of the format. */
enum RunLayout {
    /** Each data block is a sequence of {@link RunEntry}. It is written only for a site of an earlier release. */
    ROWS,
    /** The length of those rows, and then raw DEFLATE. Only release 0.2.0 writes it. */
    DEFLATED_ROWS,
    /** See {@link ColumnCursor}. */
    COLUMNS,
    /** The file has no data block, and its index names one column of a shared file. */
    REFERENCE
}
