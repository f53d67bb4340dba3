/*
 * An LD_PRELOAD library that records what a process has synced under $DATA_DIRECTORY, in $SYNCED_DIRECTORY:
 *
 *   INODE.synced   the file's content at its last fsync, fdatasync or O_DSYNC write
 *   INODE.current  a hard link to the file, which also prevents the reuse of its inode number
 *   names          one line "INODE PATH" for each file, and "0 PATH" for each directory
 *
 * As in a file system with one ordered journal, all names are saved by the sync of a directory, of a new file, or of a file
 * whose size has changed. synced_state.py rebuilds the data directory from this record.
 *
 * If the file `hold` in $SYNCED_DIRECTORY has the line "PATTERN COUNT", then COUNT more syncs complete, starting with the first whose
 * path matches the glob PATTERN. Every later sync appends its path to the file `held`, and never returns.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <ftw.h>
#include <limits.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The delay makes it likely that a power loss finds a write whose sync has not completed. */
enum { MAX_SYNC_DELAY_US = 20000, BLOCK_BYTES = 16384 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static FILE *names;

static long require_success(long result, const char *operation) {
    if (result < 0) {
        fprintf(stderr, "synced_state: %s failed: %s\n", operation, strerror(errno));
        abort();
    }
    return result;
}

static char *format_record_path(char *path, ino_t inode, const char *suffix) {
    snprintf(path, PATH_MAX, "%s/%lu.%s", getenv("SYNCED_DIRECTORY"), inode, suffix);
    return path;
}

/* Returns false if the file at `source` has been deleted. */
static bool link_inode(const char *source, ino_t inode) {
    char path[PATH_MAX];
    format_record_path(path, inode, "current");
    return linkat(AT_FDCWD, source, AT_FDCWD, path, AT_SYMLINK_FOLLOW) == 0 || access(path, F_OK) == 0;
}

static int write_name(const char *path, const struct stat *status, int type) {
    if (type == FTW_D || (type == FTW_F && link_inode(path, status->st_ino))) {
        fprintf(names, "%lu %s\n", type == FTW_D ? 0 : status->st_ino, path);
    }
    return 0;
}

static int rename_unlocked(const char *source, const char *target) {
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}

static void save_names(void) {
    char path[PATH_MAX], temporary_path[PATH_MAX];
    snprintf(path, PATH_MAX, "%s/names", getenv("SYNCED_DIRECTORY"));
    int result;
    do { /* The walk fails with ENOENT if another thread deletes a directory. */
        names = fopen(format_record_path(temporary_path, 0, "tmp"), "w");
        require_success(names ? 0 : -1, "fopen");
        result = ftw(getenv("DATA_DIRECTORY"), write_name, 16);
        require_success(errno == ENOENT ? 0 : result, "ftw");
        require_success(fclose(names), "fclose");
    } while (result < 0);
    require_success(rename_unlocked(temporary_path, path), "rename");
}

/* Copies the blocks that differ. Returns whether the file is new or its size has changed. */
static bool save_content(const char *source_path, ino_t inode) {
    static char current[BLOCK_BYTES], synced[BLOCK_BYTES];
    char path[PATH_MAX];
    struct stat status;
    off_t previous_size = stat(format_record_path(path, inode, "synced"), &status) == 0 ? status.st_size : -1;
    int source = require_success(open(source_path, O_RDONLY), "open");
    int target = require_success(open(path, O_RDWR | O_CREAT, 0600), "open");
    off_t offset = 0;
    for (ssize_t length; (length = require_success(pread(source, current, BLOCK_BYTES, offset), "pread")); offset += length) {
        if (pread(target, synced, length, offset) != length || memcmp(current, synced, length) != 0) {
            require_success(pwrite(target, current, length, offset) - length, "pwrite");
        }
    }
    require_success(ftruncate(target, offset), "ftruncate");
    close(source);
    close(target);
    return offset != previous_size;
}

static FILE *open_record_file(const char *name, const char *mode) {
    char path[PATH_MAX];
    snprintf(path, PATH_MAX, "%s/%s", getenv("SYNCED_DIRECTORY"), name);
    return fopen(path, mode);
}

static bool should_hold_sync(const char *path) {
    static bool has_matched;
    static int remaining_count;
    FILE *request = has_matched ? NULL : open_record_file("hold", "r");
    if (request) {
        char pattern[256];
        has_matched = fscanf(request, "%255s %d", pattern, &remaining_count) == 2 && fnmatch(pattern, path, 0) == 0;
        fclose(request);
    }
    return has_matched && remaining_count-- <= 0;
}

/* Releases `mutex`, and blocks until the process is killed. */
static void hold_sync(const char *path) {
    FILE *held = open_record_file("held", "a");
    require_success(held ? fprintf(held, "%s\n", path) : -1, "fopen");
    require_success(fclose(held), "fclose");
    pthread_mutex_unlock(&mutex);
    while (true) {
        pause();
    }
}

static int record_sync(int descriptor) {
    char descriptor_path[32], path[PATH_MAX] = "";
    snprintf(descriptor_path, sizeof descriptor_path, "/proc/self/fd/%d", descriptor);
    const char *data_directory = getenv("DATA_DIRECTORY");
    struct stat status;
    if (fstat(descriptor, &status) < 0 || readlink(descriptor_path, path, PATH_MAX - 1) < 0) {
        return -1;
    }
    if (strncmp(path, data_directory, strlen(data_directory)) == 0) {
        usleep(random() % MAX_SYNC_DELAY_US);
        pthread_mutex_lock(&mutex);
        if (should_hold_sync(path)) {
            hold_sync(path);
        }
        if (S_ISDIR(status.st_mode) ||
            (link_inode(descriptor_path, status.st_ino) && save_content(descriptor_path, status.st_ino))) {
            save_names();
        }
        pthread_mutex_unlock(&mutex);
    }
    return 0;
}

int fsync(int descriptor) {
    return record_sync(descriptor);
}

int fdatasync(int descriptor) {
    return record_sync(descriptor);
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    ssize_t result = syscall(SYS_write, descriptor, buffer, length);
    if (result > 0 && (fcntl(descriptor, F_GETFL) & O_DSYNC)) {
        record_sync(descriptor);
    }
    return result;
}

/* A concurrent walk could otherwise miss both names. */
int rename(const char *source, const char *target) {
    pthread_mutex_lock(&mutex);
    int result = rename_unlocked(source, target);
    pthread_mutex_unlock(&mutex);
    return result;
}
