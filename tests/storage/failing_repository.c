/* Fails FAILURE_PERCENT of the reads and listings under FAILURE_PREFIX with ESTALE, and delays the
 * others, as a network mount can. It also refuses hard links there. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define GET_NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int should_fail(const char *path) {
    static _Atomic unsigned call_count;
    const char *volatile checked_path = path; /* Rust probes statx with a null path. */
    if (!checked_path || !strstr(path, getenv("FAILURE_PREFIX"))) return 0;
    unsigned seed = (atoi(getenv("FAILURE_SEED")) * 7919u + call_count++) * 2654435761u;
    usleep(rand_r(&seed) % 2000);
    if (rand_r(&seed) % 100 >= atoi(getenv("FAILURE_PERCENT"))) return 0;
    errno = ESTALE;
    return 1;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = va_arg(arguments, mode_t);
    va_end(arguments);
    int is_read = (flags & O_ACCMODE) == O_RDONLY;
    return is_read && should_fail(path) ? -1 : GET_NEXT(open64)(path, flags, mode);
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *result) {
    return should_fail(path) ? -1 : GET_NEXT(statx)(directory, path, flags, mask, result);
}

DIR *opendir(const char *path) { return should_fail(path) ? NULL : GET_NEXT(opendir)(path); }

int linkat(int directory, const char *path, int new_directory, const char *new_path, int flags) {
    if (strstr(new_path, getenv("FAILURE_PREFIX"))) {
        errno = EPERM;
        return -1;
    }
    return GET_NEXT(linkat)(directory, path, new_directory, new_path, flags);
}
