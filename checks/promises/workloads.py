"""Seeded batches of keys. Each generator takes the random source, the site's index and the elapsed seconds."""

import itertools
from collections.abc import Callable
from random import Random

Workload = Callable[[Random, int, float], list[bytes]]

# U+FF5E sorts before U+1F600 in UTF-8 and after it in UTF-16. The two forms of e-acute are different keys.
PREFIXES = ["/a", "/A", "/\u00e9", "/e\u0301", "/\uff5e", "/\U0001f600", "/動画 ", '/"\\\t', " /a", "/\x7f", "/a\u2028"]
KEYS = [f"{PREFIXES[index % len(PREFIXES)]}{index // len(PREFIXES)}".encode() for index in range(20_000)]
KEYS[7] = ("/" + "長" * 2730 + "x").encode()  # 8,192 bytes, the maximum.
ZIPF_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, len(KEYS) + 1)))
INDEXES = range(len(KEYS))


def draw_indexes(random: Random, site_index: int) -> list[int]:
    return random.choices(INDEXES, cum_weights=ZIPF_WEIGHTS, k=random.randint(1, 150 * (site_index + 1)))


def generate_skewed(random: Random, site_index: int, elapsed: float) -> list[bytes]:
    return [KEYS[index] for index in draw_indexes(random, site_index)]


def generate_regional(random: Random, site_index: int, elapsed: float) -> list[bytes]:
    """Half of the events go to keys that are popular at this site only."""
    indexes = draw_indexes(random, site_index)
    return [KEYS[(index + random.getrandbits(1) * 997 * (site_index + 1)) % len(KEYS)] for index in indexes]


def generate_ties(random: Random, site_index: int, elapsed: float) -> list[bytes]:
    """150 keys stay within a few counts of each other, most of them in exact ties."""
    extra_keys = [random.choice(KEYS[10:160])] if random.random() < 0.03 else []
    return KEYS[10:160] + extra_keys + random.choices(KEYS[160:], k=random.randint(0, 20))


def generate_few_keys(random: Random, site_index: int, elapsed: float) -> list[bytes]:
    """20 keys, so that a burst of new keys with small counts decides the rest of a longer ranking."""
    return random.choices(KEYS[10:30], cum_weights=ZIPF_WEIGHTS[:20], k=random.randint(100, 200))


def generate_churn(random: Random, site_index: int, elapsed: float) -> list[bytes]:
    """The popular keys change every 6 s and return after 60 s. Each batch also has single-use keys."""
    offset = int(elapsed / 6) % 10 * 37
    single_use_keys = [f"/一度/{random.getrandbits(48):x}".encode() for _ in range(3)]
    return [KEYS[(index + offset) % len(KEYS)] for index in draw_indexes(random, site_index)] + single_use_keys


def generate_light_churn(random: Random, site_index: int, elapsed: float) -> list[bytes]:
    """Each record is recounted for several rankings. The longest key is left out, because rankings join it to a host."""
    return [key for key in generate_churn(random, 0, elapsed)[-60:] if key != KEYS[7]]
