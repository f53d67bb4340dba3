package io.edgetopk.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/mirrors} on a site. */
public record MirrorList(List<Mirror> mirrors) {
    /**
     * One mirror, as its site sees it.
     *
     * @param id null until the mirror has been reached
     * @param lagBytes the bytes of the site's log that the mirror has not confirmed
     * @param problem why the mirror is unusable, or why its last connection ended
     */
    public record Mirror(
            String address,
            @Nullable String id,
            State state,
            long lagBytes,
            @Nullable String problem) {}

    public enum State {
        DISCONNECTED,
        /** The mirror has not said yet what it holds. */
        CONNECTED,
        /** The mirror has answered, and the starting site is busy with another one. */
        @JsonProperty("consulted")
        HANDSHAKE_COMPLETE,
        /** The mirror sends what the starting site lacks. */
        RESTORING_SITE,
        /** The mirror has restarted, and is not used until the site has proof that no later site process runs. */
        UNVERIFIED,
        /** The mirror receives a copy of all files. */
        COPYING,
        /** The mirror lacks frames that are more than 1 to 2 s old. */
        CATCHING_UP,
        IN_SYNC,
        /** Neither log contains the other, and both are left unchanged. */
        CONFLICT,
        /** The mirror follows a process of this site that started later. */
        SUPERSEDED;

        /** Returns the name that the JSON form has. */
        public String getApiName() {
            return Json.MAPPER.convertValue(this, String.class);
        }
    }

    public MirrorList {
        mirrors = List.copyOf(mirrors);
    }
}
