package io.edgetopk.site.ingest.otlp;

import com.google.protobuf.CodedInputStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads OTLP's binary encoding. */
final class ProtobufCursor implements OtlpCursor {
    private final CodedInputStream input;
    private final IntArrayList outerLimits = new IntArrayList();

    ProtobufCursor(ByteBuffer body) {
        input = CodedInputStream.newInstance(body);
    }

    @Override
    public @Nullable OtlpField nextField(OtlpField... candidates) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            for (OtlpField field : candidates) {
                if (field.protobufTag == tag) {
                    if (field.type == OtlpField.Type.MESSAGE) {
                        outerLimits.push(input.pushLimit(input.readRawVarint32()));
                    }
                    return field;
                }
            }
            input.skipField(tag);
        }
        if (!outerLimits.isEmpty()) {
            input.popLimit(outerLimits.popInt());
        }
        return null;
    }

    @Override
    public byte[] readString() throws IOException {
        return input.readByteArray();
    }

    @Override
    public String readScalar(OtlpField field) throws IOException {
        return switch (field.type) {
            case BOOLEAN -> Boolean.toString(input.readBool());
            case INTEGER -> Long.toString(input.readInt64());
            case FIXED_INTEGER -> Long.toUnsignedString(input.readFixed64());
            case DOUBLE -> Double.toString(input.readDouble());
            case MESSAGE, STRING -> throw new IllegalArgumentException("field=" + field + " is not a scalar");
        };
    }
}
