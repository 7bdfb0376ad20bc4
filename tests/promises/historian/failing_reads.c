/* Preloaded into each node. While a share is set in its dial, so many of the reads of its data folder fail as on a bad disk. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile struct { unsigned percent, failed; } *dial;
static const char *folder;
static ssize_t (*real_read)(int, void *, size_t);
static ssize_t (*real_pread64)(int, void *, size_t, off64_t);

__attribute__((constructor)) static void begin(int count, char **words) {
    real_read = dlsym(RTLD_NEXT, "read");
    real_pread64 = dlsym(RTLD_NEXT, "pread64");
    if (count < 2 || strcmp(words[1], "node")) return;
    folder = getenv("READS_FOLDER");
    int file = open(getenv("READS_DIAL"), O_RDWR);
    dial = mmap(NULL, sizeof *dial, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

static int fails(int fd) {
    char link[32], path[4096] = "";
    if (!dial || !dial->percent || (unsigned)(random() % 100) >= dial->percent) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder))) return 0;
    __sync_fetch_and_add(&dial->failed, 1);
    errno = EIO;
    return 1;
}

ssize_t read(int fd, void *to, size_t bytes) {
    if (!real_read) real_read = dlsym(RTLD_NEXT, "read"); /* Another library may read before ours has begun. */
    return fails(fd) ? -1 : real_read(fd, to, bytes);
}

ssize_t pread64(int fd, void *to, size_t bytes, off64_t at) { return fails(fd) ? -1 : real_pread64(fd, to, bytes, at); }
