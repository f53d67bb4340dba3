package io.edgetopk.benchmarks.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.records.RecordReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A baseline: one table of an embedded DuckDB, with one thread. Each second is loaded from a file of tab-separated values. The driver is
 * on the class path only when {@code benchmarks/records} runs.
 */
final class DuckDbLayout implements Layout {
    private final Path inputFile;
    private final Connection connection;
    private final ByteWriter rows = new ByteWriter();

    DuckDbLayout(Path directory) throws IOException {
        inputFile = directory.resolve("second.tsv");
        try {
            connection = DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("records.duckdb"));
        } catch (SQLException e) {
            throw new IOException(e);
        }
        execute("SET threads = 1");
        execute(
                "CREATE TABLE records (time BIGINT, key TEXT, client TEXT, host TEXT, status SMALLINT, bytes BIGINT, referer TEXT, user_agent TEXT)");
    }

    @Override
    public boolean parsesLines() {
        return true;
    }

    @Override
    public void addSecond(List<byte[]> bodies, long timeMs) throws IOException {
        byte[] time = Long.toString(timeMs).getBytes(UTF_8);
        byte[] separators = {'\t', '\n'};
        try (OutputStream output = Files.newOutputStream(inputFile)) {
            for (byte[] body : bodies) {
                rows.clear();
                Layout.parseBody(new RecordReader(FORMAT, FIELDS), body, record -> {
                    rows.writeBytes(time, 0, time.length);
                    for (int index = 0; index < FIELDS.size(); index++) {
                        rows.writeBytes(separators, 0, 1);
                        rows.writeBytes(
                                record.getBytes(index),
                                record.getStart(index),
                                record.getEnd(index) - record.getStart(index));
                    }
                    rows.writeBytes(separators, 1, 1);
                });
                output.write(rows.getBytes(), 0, rows.getSize());
            }
        }
        execute("COPY records FROM '" + inputFile + "' (DELIMITER '\t', QUOTE '', HEADER false, AUTO_DETECT false)");
        Files.delete(inputFile);
    }

    @Override
    public List<KeyCount> rankValues(String field, @Nullable String key, int k) throws IOException {
        String sql = "SELECT " + field + "::TEXT, count(*) FROM records" + (key == null ? "" : " WHERE key = ?")
                + " GROUP BY " + field + " ORDER BY 2 DESC, 1 LIMIT " + k;
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            if (key != null) {
                statement.setString(1, key);
            }
            List<KeyCount> ranking = new ArrayList<>();
            try (ResultSet result = statement.executeQuery()) {
                while (result.next()) {
                    ranking.add(new KeyCount(Key.of(result.getString(1)), result.getLong(2)));
                }
            }
            return ranking;
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    private void execute(String sql) throws IOException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }
}
