/* For LD_PRELOAD. Of the calls whose "name path" matches the pattern FAIL_CALLS, number FAIL_AT fails with EIO.
   All that match are listed in the file FAIL_NOTES. Every argument of these calls fits a long. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int fails(const char *name, const char *path) {
    static _Atomic int count;
    char call[4200];
    snprintf(call, sizeof call, "%s %s", name, path);
    if (!getenv("FAIL_CALLS") || fnmatch(getenv("FAIL_CALLS"), call, FNM_EXTMATCH)) return 0;
    int is_due = ++count == atoi(getenv("FAIL_AT"));
    FILE *notes = fopen(getenv("FAIL_NOTES"), "a");
    fprintf(notes, "%s%s\n", is_due ? "FAILED " : "", call);
    fclose(notes);
    return is_due;
}

static const char *path_of(int descriptor) {
    static __thread char path[1024];
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path - 1);
    path[length < 0 ? 0 : length] = 0;
    return path;
}

#define WRAP(name, path, failure)                                                            \
    long wrap_##name(long, long, long, long, long) __asm__(#name);                           \
    long wrap_##name(long a, long b, long c, long d, long e) {                               \
        static long (*real)(long, long, long, long, long);                                   \
        if (!real) real = (long (*)(long, long, long, long, long)) dlsym(RTLD_NEXT, #name);  \
        if (fails(#name, (const char *) (path))) { errno = EIO; return failure; }            \
        return real(a, b, c, d, e);                                                          \
    }
#define BY_PATH(name) WRAP(name, a, -1)
#define BY_DESCRIPTOR(name) WRAP(name, path_of(a), -1)

BY_DESCRIPTOR(read) BY_DESCRIPTOR(pread) BY_DESCRIPTOR(pread64)
BY_DESCRIPTOR(write) BY_DESCRIPTOR(pwrite) BY_DESCRIPTOR(pwrite64)
BY_DESCRIPTOR(fsync) BY_DESCRIPTOR(fdatasync)
BY_PATH(open) BY_PATH(open64) BY_PATH(rename) BY_PATH(access)
BY_PATH(stat) BY_PATH(stat64) BY_PATH(lstat) BY_PATH(lstat64)
WRAP(statx, b, -1) WRAP(__xstat, b, -1) WRAP(__xstat64, b, -1)
WRAP(opendir, a, 0)
