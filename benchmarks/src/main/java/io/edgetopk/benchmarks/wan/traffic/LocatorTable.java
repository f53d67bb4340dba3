package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds names by their locators, under one function that is known only at the first query. Thread-safe. */
final class LocatorTable {
    private final List<Key> newNames = new ArrayList<>();
    private final Map<Key, List<Key>> namesByLocator = new HashMap<>();

    synchronized void addName(Key name) {
        newNames.add(name);
    }

    synchronized List<Key> findNames(Locators function, List<Key> locators) {
        newNames.forEach(name -> namesByLocator
                .computeIfAbsent(function.computeLocator(name), unused -> new ArrayList<>(1))
                .add(name));
        newNames.clear();
        List<Key> names = new ArrayList<>();
        locators.forEach(locator -> names.addAll(namesByLocator.getOrDefault(locator, List.of())));
        return names;
    }
}
