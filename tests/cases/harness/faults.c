// Offsets the process's wall clock, and delays or fails its calls on files below FAULT_PATH_PREFIX.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile struct { int64_t wall_offset_ns, sync_delay_us, write_delay_us, sync_errno; } *faults;
static const char *path_prefix;
__attribute__((constructor)) static void map_faults(void) {
    int descriptor = open(getenv("FAULT_CONTROL_PATH"), O_RDONLY);
    path_prefix = getenv("FAULT_PATH_PREFIX");
    faults = mmap(0, 32, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}
#define RESOLVE(name) static __typeof__(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name)
static int is_target_file(int descriptor) {
    char link_path[64], path[512] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, 511) > 0 && !strncmp(path, path_prefix, strlen(path_prefix));
}
static int inject_sync_fault(int descriptor) {
    if (!faults || !(faults->sync_delay_us || faults->sync_errno) || !is_target_file(descriptor)) return 0;
    for (int64_t waited_us = 0; waited_us < faults->sync_delay_us; waited_us += 10000) usleep(10000);
    if (faults->sync_errno) { errno = faults->sync_errno; return -1; }
    return 0;
}
int fsync(int descriptor) { RESOLVE(fsync); return inject_sync_fault(descriptor) ?: next(descriptor); }
int fdatasync(int descriptor) { RESOLVE(fdatasync); return inject_sync_fault(descriptor) ?: next(descriptor); }
ssize_t write(int descriptor, const void *buffer, size_t length) {
    RESOLVE(write);
    if (faults && faults->write_delay_us && is_target_file(descriptor)) usleep(faults->write_delay_us);
    return next(descriptor, buffer, length);
}
int clock_gettime(clockid_t clock, struct timespec *value) {
    RESOLVE(clock_gettime);
    int result = next(clock, value);
    if (faults && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t time_ns = value->tv_sec * 1000000000LL + value->tv_nsec + faults->wall_offset_ns;
        value->tv_sec = time_ns / 1000000000; value->tv_nsec = time_ns % 1000000000;
    }
    return result;
}
int gettimeofday(struct timeval *value, void *zone) {
    struct timespec now; clock_gettime(CLOCK_REALTIME, &now);
    value->tv_sec = now.tv_sec; value->tv_usec = now.tv_nsec / 1000;
    return 0;
}
time_t time(time_t *value) {
    struct timespec now; clock_gettime(CLOCK_REALTIME, &now);
    if (value) *value = now.tv_sec;
    return now.tv_sec;
}
