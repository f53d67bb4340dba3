package io.edgetopk.client.api;

import java.util.List;
import java.util.Map;

/** The response of {@code GET /v1/sites}, in order of id. */
public record SiteList(List<Site> sites) {
    /** A registered site, with the labels of its last session. */
    public record Site(String id, Map<String, String> labels) {}
}
