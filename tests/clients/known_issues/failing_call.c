// Preloaded into a node, it spoils one kind of call on some files. `faults.failing` sets its variables.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <glob.h>
#include <limits.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_set_to(const char *variable, const char *value) {
    return strcmp(getenv(variable), value) == 0;
}

static off_t bytes_of_files(void) {
    glob_t files = {0};
    off_t bytes = 0;
    glob(getenv("FAULT_FILES"), 0, NULL, &files);
    for (size_t nth = 0; nth < files.gl_pathc; nth++) {
        struct stat file;
        if (stat(files.gl_pathv[nth], &file) == 0) bytes += file.st_size;
    }
    globfree(&files);
    return bytes;
}

// Brings the effect about, and says whether the call must fail.
static bool spoils_path(const char *call, const char *path) {
    if (!strstr(getenv("FAULT_CALL"), call) || fnmatch(getenv("FAULT_FILES"), path, 0) != 0) return false;
    if (access(getenv("FAULT_SWITCH"), F_OK) != 0) return false;
    if (is_set_to("FAULT_EFFECT", "kill")) raise(SIGKILL);
    while (is_set_to("FAULT_EFFECT", "hang")) pause();
    if (is_set_to("FAULT_EFFECT", "lag") || is_set_to("FAULT_EFFECT", "stall")) {
        usleep(is_set_to("FAULT_EFFECT", "lag") ? 60000 : 1000000);
        return false;
    }
    if (is_set_to("FAULT_EFFECT", "hold")) {
        bool is_due = bytes_of_files() >= atoll(getenv("FAULT_OFFSET"));
        while (is_due && access(getenv("FAULT_SWITCH"), F_OK) == 0) usleep(10000);
        return false;
    }
    errno = EIO;
    return true;
}

static bool spoils(const char *call, int descriptor) {
    if (!strstr(getenv("FAULT_CALL"), call)) return false;
    char entry[32], path[PATH_MAX] = "";
    snprintf(entry, sizeof entry, "/proc/self/fd/%d", descriptor);
    return readlink(entry, path, sizeof path - 1) > 0 && spoils_path(call, path);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t from) {
    off64_t bad = atoll(getenv("FAULT_OFFSET"));
    bool is_covered = bad < 0 || (from <= bad && bad < from + (off64_t)length);
    if (is_covered && spoils("read", descriptor)) return -1;
    return syscall(SYS_pread64, descriptor, buffer, length, from);
}

int fsync(int descriptor) {
    return spoils("sync", descriptor) ? -1 : syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return spoils("sync", descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}

int unlink(const char *path) {
    return spoils_path("unlink", path) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

int unlinkat(int folder, const char *name, int flags) {
    return spoils("unlink", folder) ? -1 : syscall(SYS_unlinkat, folder, name, flags);
}

int rename(const char *from, const char *to) {
    return spoils_path("rename", to) ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
}

ssize_t readlink(const char *path, char *target, size_t length) {
    return spoils_path("lookup", path) ? -1 : readlinkat(AT_FDCWD, path, target, length);
}
