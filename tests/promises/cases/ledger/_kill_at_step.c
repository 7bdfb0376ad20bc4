// Kills its process just before the nth call that renames, deletes or syncs a file. KILL_AT_STEP says n.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>

static _Atomic long steps;

#define STEP(name, parameters, ...)                                      \
    int name parameters {                                                \
        if (++steps == atol(getenv("KILL_AT_STEP"))) raise(SIGKILL);     \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name))(__VA_ARGS__); \
    }

STEP(rename, (const char *from, const char *to), from, to)
STEP(unlink, (const char *path), path)
STEP(unlinkat, (int folder, const char *path, int flags), folder, path, flags)
STEP(fsync, (int file), file)
STEP(fdatasync, (int file), file)
