package io.edgetopk.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * A limit that several users share by max-min fairness. Each may have what the others leave, where a larger user counts only
 * with the size that this one may have too. A user above its allowance must shrink. Thread-safe.
 */
public final class SharedLimit {
    private long limit;
    private final List<Account> accounts = new ArrayList<>();
    private long totalUsage;

    public SharedLimit(long limit) {
        this.limit = limit;
    }

    public synchronized void setLimit(long newLimit) {
        limit = newLimit;
    }

    public synchronized Account openAccount() {
        var account = new Account();
        accounts.add(account);
        return account;
    }

    public synchronized long getTotalUsage() {
        return totalUsage;
    }

    /** Returns the allowance that each user has if all want more. */
    public synchronized long getEqualShare() {
        return limit / Math.max(1, accounts.size());
    }

    /** What one user has of the limit. */
    public final class Account {
        private long usage;
        private boolean isClosed;

        private Account() {}

        public void setUsage(long newUsage) {
            synchronized (SharedLimit.this) {
                long countedUsage = isClosed ? 0 : newUsage;
                totalUsage += countedUsage - usage;
                usage = countedUsage;
            }
        }

        public long getAllowance() {
            synchronized (SharedLimit.this) {
                long otherUsage = totalUsage - usage;
                if (otherUsage <= limit / 2) {
                    return limit - otherUsage;
                }
                long[] usages = accounts.stream()
                        .filter(account -> account != this)
                        .mapToLong(account -> account.usage)
                        .sorted()
                        .toArray();
                long remaining = limit;
                int index = 0;
                for (; index < usages.length && usages[index] < remaining / (usages.length + 1 - index); index++) {
                    remaining -= usages[index];
                }
                return remaining / (usages.length + 1 - index);
            }
        }

        /** Later usage is not counted. */
        public void close() {
            synchronized (SharedLimit.this) {
                setUsage(0);
                isClosed = true;
                accounts.remove(this);
            }
        }
    }
}
