package io.edgetopk.site.ingest.otlp;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads OTLP's binary encoding. */
final class ProtobufCursor implements OtlpCursor {
    private final CodedInputStream input;
    private final IntArrayList outerLimits = new IntArrayList();
    private int unknownTag;

    ProtobufCursor(ByteBuffer body) {
        input = CodedInputStream.newInstance(body);
    }

    @Override
    public @Nullable OtlpField nextField(OtlpField... candidates) throws IOException {
        unknownTag = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            OtlpField field = findField(tag, candidates);
            if (field != null && field.type != OtlpField.Type.IGNORED) {
                if (field.type == OtlpField.Type.MESSAGE) {
                    outerLimits.push(input.pushLimit(input.readRawVarint32()));
                }
                return field;
            }
            unknownTag = field == null ? tag : unknownTag;
            input.skipField(tag);
        }
        if (!outerLimits.isEmpty()) {
            input.popLimit(outerLimits.popInt());
        }
        return null;
    }

    @Override
    public @Nullable String getUnknownField() {
        return unknownTag == 0 ? null : "number " + WireFormat.getTagFieldNumber(unknownTag);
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
            case DOUBLE -> OtlpNumbers.formatDouble(input.readDouble());
            case MESSAGE, STRING, IGNORED -> throw new IllegalArgumentException("field=" + field + " is not a scalar");
        };
    }

    private static @Nullable OtlpField findField(int tag, OtlpField... candidates) {
        for (OtlpField field : candidates) {
            if (field.protobufTag == tag) {
                return field;
            }
        }
        return null;
    }
}
