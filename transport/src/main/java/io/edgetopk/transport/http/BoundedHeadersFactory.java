package io.edgetopk.transport.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the fields of a header or trailer section. Netty limits only the bytes, and a field takes 130 of the heap. */
record BoundedHeadersFactory(DefaultHttpHeadersFactory validation) implements HttpHeadersFactory {
    private static final int MAX_FIELD_COUNT = 128;

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders(validation.getNameValidator(), validation.getValueValidator()) {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_FIELD_COUNT) {
                    throw new TooLongHttpHeaderException("it has more than " + MAX_FIELD_COUNT + " header fields");
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }
}
