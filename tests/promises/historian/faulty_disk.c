/* Preloaded into each node. By the numbers in its dial, reads of its data folder fail, syncs are held back, or the node dies at a sync. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PATH_BYTES 4096
#define TICK_MS 5

/* stage.py has the same fields, and says what they mean. */
static volatile struct { unsigned failing_percent, failed_reads, held_percent, held_ms, salt, holds_only_logs, held_syncs, syncs_to_live, has_crashed; } *dial;
static const char *folder;
static ssize_t (*real_read)(int, void *, size_t);
static ssize_t (*real_pread64)(int, void *, size_t, off64_t);

__attribute__((constructor)) static void begin(int count, char **words) {
    real_read = dlsym(RTLD_NEXT, "read");
    real_pread64 = dlsym(RTLD_NEXT, "pread64");
    if (count < 2 || strcmp(words[1], "node")) return;
    folder = getenv("DISK_FOLDER");
    int file = open(getenv("DISK_DIAL"), O_RDWR);
    dial = mmap(NULL, sizeof *dial, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

/* Finds the file's path, and says whether that is the data folder or lies in it. */
static int is_data(int fd, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, PATH_BYTES - 1) > 0 && !strncmp(path, folder, strlen(folder));
}

static int fails(int fd) {
    char path[PATH_BYTES] = "";
    if (!dial || !dial->failing_percent || (unsigned)(random() % 100) >= dial->failing_percent || !is_data(fd, path)) return 0;
    __sync_fetch_and_add(&dial->failed_reads, 1);
    errno = EIO;
    return 1;
}

static int is_held(const char *name) {
    unsigned hash = dial->salt;
    if (dial->holds_only_logs && !strstr(name, "/log/")) return 0;
    while (*name) hash = (hash ^ *name++) * 16777619;
    return (hash >> 8) % 100 < dial->held_percent;
}

static void before_sync(int fd) {
    char path[PATH_BYTES] = "";
    if (!dial || !(dial->held_percent || dial->syncs_to_live) || !is_data(fd, path)) return;
    if (dial->syncs_to_live && !__sync_sub_and_fetch(&dial->syncs_to_live, 1)) {
        dial->has_crashed = 1;
        kill(getpid(), SIGKILL);
    }
    for (unsigned ms = 0; ms < dial->held_ms && is_held(path + strlen(folder)); ms += TICK_MS) {
        if (!ms) __sync_fetch_and_add(&dial->held_syncs, 1);
        usleep(1000 * TICK_MS);
    }
}

ssize_t read(int fd, void *to, size_t bytes) {
    if (!real_read) real_read = dlsym(RTLD_NEXT, "read"); /* Another library may read before ours has begun. */
    return fails(fd) ? -1 : real_read(fd, to, bytes);
}

ssize_t pread64(int fd, void *to, size_t bytes, off64_t at) { return fails(fd) ? -1 : real_pread64(fd, to, bytes, at); }
int fsync(int fd) { return before_sync(fd), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return before_sync(fd), syscall(SYS_fdatasync, fd); }
