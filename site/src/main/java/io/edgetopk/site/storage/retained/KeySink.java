package io.edgetopk.site.storage.retained;

/** Takes the weights that a scan finds. A key can come any number of times, and its bytes are valid only during the call. */
interface KeySink {
    void addWeight(byte[] key, int offset, int length, long weight);
}
